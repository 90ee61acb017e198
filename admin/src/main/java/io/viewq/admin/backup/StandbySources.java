package io.viewq.admin.backup;

import io.viewq.api.backend.StandbyHealth;
import io.viewq.cluster.config.FirstSites;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.SplitGroup;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/**
 * The standbys that a backup may read groups from, and how old what they have given is. Several
 * threads may use it.
 */
final class StandbySources {
  private final List<StandbyHealth> standbys;

  /** The groups that have come from copies that were behind, with when each was last complete. */
  private final Map<Integer, Instant> dates = new ConcurrentHashMap<>();

  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();

  StandbySources(List<StandbyHealth> standbys) {
    this.standbys = standbys;
  }

  /** Returns the keepers of that site's standby that have answered, the best first. */
  List<NodeAddress> keepersOf(String site, ClusterMap map, boolean mustBeCurrent) {
    return standbys.stream()
        .filter(standby -> standby.site().equals(site))
        .flatMap(standby -> standby.keepers().stream())
        .filter(keeper -> keeper.state() != StandbyHealth.State.UNKNOWN)
        .filter(keeper -> !mustBeCurrent || keeper.state() == StandbyHealth.State.CURRENT)
        .flatMap(
            keeper ->
                map.getNodesList().stream()
                    .filter(it -> keeper.node().equals("n" + it.getNumber())))
        .filter(node -> !mustBeCurrent || !silent.contains(node.getNumber()))
        .toList();
  }

  /** The other groups do not wait for that keeper, unless it is their last resort. */
  void noteSilence(NodeAddress keeper) {
    silent.add(keeper.getNumber());
  }

  void noteDate(int group, Instant completeAt) {
    dates.put(group, completeAt.truncatedTo(ChronoUnit.SECONDS));
  }

  /** Returns the date of each group that is older than the backup. */
  Map<Integer, Instant> datesOfGroups(Instant began) {
    Map<Integer, Instant> older = new TreeMap<>(dates);
    older.values().removeIf(date -> !date.isBefore(began));
    return older;
  }

  /**
   * Returns the date of each site that is older than the backup, by its oldest group. A copy from
   * before a split stands for the child too, wherever that has gone.
   *
   * @param siteOf gives an empty name for the shared groups
   */
  Map<String, Instant> datesOfSites(
      Instant began, Contents contents, ClusterMap map, IntFunction<String> siteOf) {
    Map<Integer, Instant> all = datesOfGroups(began);
    for (SplitGroup split : map.getSplitGroupsList()) {
      Instant inherited = all.get(split.getParent());
      if (inherited != null && !contents.numbers().contains(split.getGroup())) {
        all.put(split.getGroup(), inherited);
      }
    }
    Map<String, Instant> bySite = new TreeMap<>();
    all.forEach(
        (group, date) -> {
          String site = siteOf.apply(group);
          bySite.merge(
              site.isEmpty() ? FirstSites.NO_SITE : site,
              date,
              (one, other) -> one.isBefore(other) ? one : other);
        });
    return bySite;
  }
}
