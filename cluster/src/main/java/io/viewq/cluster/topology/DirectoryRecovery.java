package io.viewq.cluster.topology;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What a recovery of the directory does to the map, and what it forbids for a while. */
public final class DirectoryRecovery {
  /**
   * From this level on, every node tells two grants of one number apart, and stops for one that the
   * directory lacks. Below it, forgotten nodes may do neither, and so must always be adoptable.
   */
  private static final int FENCING_LEVEL = 3;

  /** Below that level, a recovery leaves so many numbers to forgotten nodes, as 0.4.0 does. */
  private static final int RESERVED_NODES = 1_000;

  /** And one in so many of the groups' numbers, for the splits that nodes of 0.4.0 may begin. */
  private static final int RESERVED_PART_OF_GROUPS = 16;

  /** An era lasts at least a second, in which far fewer versions can be made. */
  public static final long VERSIONS_PER_ERA = 1_000;

  /** Eras are dates in seconds, so each recovered directory's versions are far above this. */
  private static final long LEAST_RECOVERED_VERSION = 1_000_000_000;

  private DirectoryRecovery() {}

  /**
   * Returns a number that two versions share only if no recovery lies between them. It is 0 before
   * the first, since a feed's cursor is shortest if its groups have the same.
   */
  static long historyOf(long version) {
    return version < LEAST_RECOVERED_VERSION ? 0 : version / VERSIONS_PER_ERA;
  }

  /**
   * Whether a parent that lacks the split with that version may have been a second owner of its
   * zones. That takes a recovery of the directory and one of the parent, both after the split.
   *
   * @param servedEra the last in which the parent has served
   */
  public static boolean mayHaveServedAfter(Topology map, long splitVersion, long servedEra) {
    boolean mayHaveBeenForgotten =
        splitVersion < map.directoryEra() * VERSIONS_PER_ERA || splitVersion > map.version();
    return mayHaveBeenForgotten
        && map.splits().stream()
            .filter(it -> it.version() == splitVersion)
            .allMatch(it -> servedEra > it.parentEra());
  }

  /**
   * Returns the map with which the directory goes on from the newest that it has found. Any group
   * may have been founded since that, so none may begin empty without an operator's word.
   *
   * @param lineup the directory's own, which shows the new era
   */
  public static Topology firstMap(Topology newest, Lineup lineup, List<NodeId> unheard) {
    List<Placement> groups = new ArrayList<>(newest.groups());
    newest
        .dataGroups()
        .filter(group -> newest.splitOf(group).map(newest::isOver).orElse(true))
        .forEach(group -> groups.set(group, groups.get(group).asFounded()));
    groups.set(newest.directory(), groups.get(newest.directory()).recording(lineup));
    Topology map = newest.withGroups(groups);
    for (PlannedSite site : newest.sitesUnderWay()) {
      map = map.with(site.afterRecovery());
    }
    // It may have been called off since, and its number used, which the parent's nodes would know.
    for (GroupSplit split : newest.splitsUnderWay()) {
      map = map.with(split.withCopied(List.of()));
    }
    return UnheardNodes.marking(map.level() < FENCING_LEVEL ? reserving(map) : map, unheard);
  }

  /** Returns the number of the next new group. */
  static int nextGroup(Topology map) {
    return Math.max(map.groups().size(), map.level() < FENCING_LEVEL ? map.nextGroup() : 0);
  }

  /** Throws {@link ConfigException} if a change begins a split or a site too soon. */
  static void requireNoNewGroups(Topology before, Topology after) {
    if (after.splitsUnderWay().size() <= before.splitsUnderWay().size()
        && after.sitesUnderWay().size() <= before.sitesUnderWay().size()) {
      return;
    }
    Optional<String> awaited = awaitedNodes(before);
    if (awaited.isPresent()) {
      throw new ConfigException(awaited.get() + ", and run this again");
    }
    if (before.level() < FENCING_LEVEL && before.directoryEra() > 0) {
      throw new ConfigException(
          "the directory has been recovered, and at level %d a new group could keep out a site or a move that it has forgotten. Run 'viewq cluster upgrade' first"
              .formatted(before.level()));
    }
  }

  /** Says which nodes must be heard before the map gets a new group, if any. */
  static Optional<String> awaitedNodes(Topology map) {
    if (!UnheardNodes.in(map).isEmpty()) {
      return Optional.of(UnheardNodes.describe(map));
    }
    List<Integer> stranded =
        map.dataGroups().filter(it -> needsUnheardNodes(map, it)).boxed().toList();
    return stranded.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "groups %s have no majority without nodes that the directory has not heard from since it was recovered, and that may know of groups which it has forgotten. Start those nodes, on empty disks only if theirs are lost"
                .formatted(stranded));
  }

  /** Such nodes cannot be discarded, even if they are leaving, so they must stay adoptable. */
  private static boolean needsUnheardNodes(Topology map, int group) {
    List<NodeId> seats = map.replicasOf(group);
    long heard =
        seats.stream().filter(node -> map.find(node).filter(Member::unheard).isEmpty()).count();
    return Majority.spare((int) heard, seats.size()) < 0;
  }

  private static Topology reserving(Topology map) {
    int next = nextGroup(map);
    return NodeNumbers.reserving(map, map.lastNumber() + RESERVED_NODES)
        .withNextGroup(next + (ClusterConfig.MAX_GROUPS - next) / RESERVED_PART_OF_GROUPS);
  }
}
