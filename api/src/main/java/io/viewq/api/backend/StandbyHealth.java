package io.viewq.api.backend;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a site's standby stands, by what its keepers say.
 *
 * @param lagMs how long ago the best copy of the worst group held all that the site had
 *     acknowledged. If it never has, since it was begun. Absent if no keeper has said, or knows
 * @param groups how many it is to have
 * @param wholeGroups how many of those it has
 * @param keepers the least lagging first
 */
public record StandbyHealth(
    String site,
    String servesAt,
    String host,
    int mbit,
    State state,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long lagMs,
    int groups,
    int wholeGroups,
    List<Keeper> keepers) {

  /** A standby that keeps up stays well below this lag. */
  public static final long CURRENT_MILLIS = 5_000;

  /** The first that applies. */
  public enum State {
    /** The site has been promoted, and its old nodes may still be serving. */
    @JsonProperty("unfenced")
    UNFENCED,
    /** An operator has said that those are stopped. They copy nothing until a discard. */
    @JsonProperty("vouched")
    VOUCHED,
    /** They have confirmed that they have stopped, and copy nothing until a discard. */
    @JsonProperty("fenced")
    FENCED,
    /** The site and its standby are changing places. */
    @JsonProperty("switching")
    SWITCHING,
    /** No keeper has answered. */
    @JsonProperty("unknown")
    UNKNOWN,
    /** Some group has no copy that can get on. */
    @JsonProperty("stopped")
    STOPPED,
    /** Some group has no whole copy yet, or is being copied anew. */
    @JsonProperty("copying")
    COPYING,
    @JsonProperty("behind")
    BEHIND,
    @JsonProperty("current")
    CURRENT
  }

  /**
   * One of the nodes that keep the copies, judged by its own alone.
   *
   * @param problem why it did not answer or is stopped, or empty
   */
  public record Keeper(
      String node,
      State state,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long lagMs,
      String problem) {}

  /** What a keeper has said: its copies, or else why it has said nothing. */
  public record Word(List<CopyState> copies, String problem) {}

  /** Judges all of that map's standbys. */
  public static List<StandbyHealth> allIn(Topology map, Function<NodeId, Word> words) {
    return Standbys.sitesOf(map).stream().map(site -> of(map, site, words)).toList();
  }

  private static StandbyHealth of(Topology map, Site site, Function<NodeId, Word> words) {
    Standby standby = requireNonNull(site.standby());
    List<Integer> groups = Standbys.groupsOf(map, site.name());
    List<Keeper> keepers = new ArrayList<>();
    List<CopyState> copies = new ArrayList<>();
    for (NodeId node : standby.keepers()) {
      Word word = words.apply(node);
      List<CopyState> own =
          word.copies().stream().filter(it -> groups.contains(it.group())).toList();
      List<Integer> due =
          groups.stream().filter(it -> !map.group(it).assignment().names(node)).toList();
      copies.addAll(own);
      keepers.add(
          new Keeper(
              node.toString(),
              word.problem().isEmpty() ? stateOf(due, own) : State.UNKNOWN,
              lagOf(own),
              own.stream()
                  .map(CopyState::obstacle)
                  .filter(it -> !it.isEmpty())
                  .findFirst()
                  .orElse(word.problem())));
    }
    keepers.sort(comparing(Keeper::lagMs, Comparator.nullsLast(Comparator.naturalOrder())));
    boolean isKnown = keepers.stream().anyMatch(it -> it.state() != State.UNKNOWN);
    Optional<State> promoted = stateAfterPromotion(site);
    if (promoted.isPresent()) {
      return new StandbyHealth(
          site.name(),
          site.place(),
          standby.host(),
          standby.mbit(),
          promoted.get(),
          null,
          groups.size(),
          0,
          List.of());
    }
    return new StandbyHealth(
        site.name(),
        site.place(),
        standby.host(),
        standby.mbit(),
        standby.switching() ? State.SWITCHING : isKnown ? stateOf(groups, copies) : State.UNKNOWN,
        lagOf(copies),
        groups.size(),
        (int) copies.stream().filter(CopyState::isWhole).map(CopyState::group).distinct().count(),
        keepers);
  }

  private static Optional<State> stateAfterPromotion(Site site) {
    return site.fences().stream()
        .filter(Fence::keepsData)
        .map(
            fence ->
                switch (fence.state()) {
                  case UNFENCED -> State.UNFENCED;
                  case VOUCHED -> State.VOUCHED;
                  case CONFIRMED -> State.FENCED;
                })
        .min(Comparator.naturalOrder());
  }

  private static State stateOf(List<Integer> groups, List<CopyState> copies) {
    return groups.stream()
        .map(group -> stateOfGroup(copies.stream().filter(it -> it.group() == group).toList()))
        .min(Comparator.naturalOrder())
        .orElse(State.CURRENT);
  }

  private static State stateOfGroup(List<CopyState> copies) {
    List<CopyState> going = copies.stream().filter(it -> it.obstacle().isEmpty()).toList();
    if (going.isEmpty() && !copies.isEmpty()) {
      return State.STOPPED;
    } else if (going.stream().anyMatch(it -> it.isWhole() && it.lagMillis() <= CURRENT_MILLIS)) {
      return State.CURRENT;
    }
    return going.stream().noneMatch(CopyState::isWhole)
            || going.stream().anyMatch(CopyState::isCopying)
        ? State.COPYING
        : State.BEHIND;
  }

  /** A copy that has only just been begun has a short lag, but counts only if none is whole. */
  private static @Nullable Long lagOf(List<CopyState> copies) {
    Comparator<CopyState> bestFirst =
        comparing((CopyState it) -> !it.isWhole()).thenComparingLong(CopyState::lagMillis);
    return copies.stream()
        .collect(toMap(CopyState::group, it -> it, BinaryOperator.minBy(bestFirst)))
        .values()
        .stream()
        .max(Comparator.comparingLong(CopyState::lagMillis))
        .filter(CopyState::knowsLag)
        .map(CopyState::lagMillis)
        .orElse(null);
  }
}
