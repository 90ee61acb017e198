package io.viewq.cluster.topology;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.NodeId;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.List;
import java.util.Optional;

/**
 * Takes back the splits that a group has made, and that no map has any more. A replica applies a
 * split when its log says so, which may be before its node's map does. So its state can outlast
 * every map that had the split, and then no {@link Adoption} brings the zones a group.
 */
public final class ForgottenSplits {
  /** Earlier releases know neither the report nor the era that the child must begin. */
  private static final int LEVEL = EraGrant.LEVEL;

  private ForgottenSplits() {}

  /** Returns the report of the oldest such split of the group that has that share, if any. */
  public static Optional<MapChange.Forked> reportOn(
      Topology map, int group, long era, ZoneSet own) {
    if (map.directoryEra() == 0) {
      return Optional.empty();
    }
    return own.ownSplits().stream()
        .filter(split -> isMissing(map, split.version()))
        .findFirst()
        .map(split -> report(group, era, split));
  }

  private static MapChange.Forked report(int group, long era, ZoneSplit split) {
    return new MapChange.Forked(
        group, era, split.version(), List.copyOf(split.zones().names()), split.zones().salt());
  }

  /** Returns the number that the map has for the child of the split with that version. */
  public static Optional<Integer> childOf(Topology map, long version) {
    return map.decidedSplits().stream()
        .filter(split -> split.version() == version)
        .map(GroupSplit::child)
        .findFirst();
  }

  /** A restored cluster's first splits have version 0, and a map that lags has yet to get one. */
  private static boolean isMissing(Topology map, long version) {
    return version > 0 && version <= map.version() && childOf(map, version).isEmpty();
  }

  /** Says why the directory does not take the split back, if so. */
  public static Optional<String> obstacle(Topology map, MapChange.Forked report) {
    if (map.level() < LEVEL) {
      return Optional.of("that needs level %d; run 'viewq cluster upgrade'".formatted(LEVEL));
    } else if (map.group(report.parent()).assignment().lineup().era() > report.era()) {
      return Optional.of("the group has been recovered without this replica");
    } else if (map.decidedSplits().stream()
        .anyMatch(it -> it.parent() == report.parent() && it.version() > report.version())) {
      return Optional.of("the group has been split again since; restore a backup");
    } else if (GroupNumbers.next(map) > ClusterConfig.MAX_GROUPS) {
      return Optional.of("a cluster has at most %d groups".formatted(ClusterConfig.MAX_GROUPS));
    }
    // The child may be serving on such nodes. Their map is then adopted, and nothing is lost.
    return DirectoryRecovery.awaitedNodes(map);
  }

  /**
   * Seats the child on its parent's nodes, which have the forks. It may have served on disks that
   * are lost, so it waits for an operator's recovery, and begins an era above all of its parent's.
   */
  static Topology record(Topology map, MapChange.Forked report) {
    int parent = report.parent();
    if (map.dataGroups().noneMatch(group -> group == parent)
        || !isMissing(map, report.version())
        || obstacle(map, report).isPresent()) {
      return map;
    }
    // Only a parent's last split can be undecided, so this takes the place of any such.
    int child =
        map.splits().stream()
            .filter(split -> split.parent() == parent && !split.isDecided())
            .mapToInt(GroupSplit::child)
            .findFirst()
            .orElse(GroupNumbers.next(map));
    Placement from = map.group(parent);
    List<NodeId> seats = from.replicas().subList(0, from.target().size());
    Placement placement =
        Placement.at(seats)
            .towards(from.target())
            .withGrant(new EraGrant(from.era(), /* nonce= */ 0))
            .reseated(seats, SplitLineage.of(map, parent).lastEra());
    return GroupNumbers.placing(map, child, List.of(placement))
        .with(
            new GroupSplit(
                report.version(),
                parent,
                child,
                report.zones(),
                report.salt(),
                map.namedSiteOf(parent),
                GroupSplit.Stage.DECIDED,
                List.of()));
  }
}
