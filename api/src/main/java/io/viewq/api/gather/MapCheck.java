package io.viewq.api.gather;

import io.viewq.group.Clock;
import io.viewq.protocol.wire.GivenAway;
import io.viewq.protocol.wire.Reply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether one page has asked all the groups that it should have. Each group says what it
 * has given away, and the map must account for that. One thread at a time may use it.
 *
 * <p>A group cannot tell whether a site that it has given zones to has groups yet. Only the
 * directory can, so a doubt has the node ask that, which also brings an old map up to date.
 */
public final class MapCheck {
  /** How long a page waits for the directory. */
  public static final long PATIENCE_MILLIS = 1_000;

  private final NodeMap map;
  private final Clock clock;

  /** The groups' answers that the map did not account for as they came. */
  private final Map<Integer, GivenAway> doubts = new HashMap<>();

  private final Set<Integer> unasked = new HashSet<>();
  private @Nullable BooleanSupplier isRefreshed;
  private long giveUpMillis;

  public MapCheck(NodeMap map, Clock clock) {
    this.map = map;
    this.clock = clock;
  }

  /** Takes a group's answer. */
  public void note(int group, Reply answer) {
    GivenAway given =
        answer.hasGivenAway()
            ? answer.getGivenAway()
            : GivenAway.newBuilder()
                .setChildren(answer.getEvents().getChildren() + answer.getFound().getChildren())
                .build();
    if (!hasKeptZones(given)) {
      // A newer map would not help, since a search has passed those groups by now.
      List<Integer> keepers = map.unfoundedKeepersOf(given.getOwnSite());
      unasked.addAll(keepers.isEmpty() ? List.of(group) : keepers);
    }
    if (accountsFor(group, given)) {
      return;
    }
    doubts.put(group, given);
    if (isRefreshed == null) {
      isRefreshed = map.refresh();
      giveUpMillis = clock.monotonicMillis() + PATIENCE_MILLIS;
    }
  }

  /** Whether there are doubts that the directory may yet clear up. */
  public boolean isPending() {
    return !doubts.isEmpty() && !isRefreshed() && clock.monotonicMillis() < giveUpMillis;
  }

  /**
   * Returns the groups to name as unavailable, since some of their zones are where the map does not
   * lead. The map may have grown, so look for further groups after this call.
   */
  public SortedSet<Integer> groupsInDoubt() {
    SortedSet<Integer> groups = new TreeSet<>(unasked);
    doubts.forEach(
        (group, given) -> {
          if (!accountsFor(group, given)) {
            groups.add(group);
          }
        });
    return groups;
  }

  private boolean accountsFor(int group, GivenAway given) {
    boolean isCurrent = isRefreshed(); // Read first, since the map must be as new as that.
    return given.getChildren() <= map.childrenOf(group).size()
        && given.getSitesList().stream()
            .allMatch(
                site ->
                    (isCurrent && map.plansSite(site)) || map.table().sites().containsKey(site));
  }

  /** A restored cluster's map learns of them only as the groups that keep them begin to serve. */
  private boolean hasKeptZones(GivenAway given) {
    return given.getKeptOutside() == 0
        || given.getKeptOutside() <= map.keptOutside(given.getOwnSite());
  }

  private boolean isRefreshed() {
    return isRefreshed != null && isRefreshed.getAsBoolean();
  }
}
