package io.viewq.cluster.topology;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.FirstSites;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks a map that has parts from outside the directory, before every node acts on it. */
final class MapShape {
  private MapShape() {}

  /** Throws {@link ConfigException} unless each group has one origin, and all references hold. */
  static void require(Topology map, ClusterConfig cluster) {
    map.sites().forEach(site -> FirstSites.requireName(site.name()));
    map.plannedSites().forEach(site -> FirstSites.requireName(site.name()));
    boolean isWhole =
        map.nodes().size() <= ClusterConfig.MAX_NODES
            && isDistinct(map.nodes().stream().map(Member::node).toList())
            && NodeNumbers.areWhole(map)
            && isDistinct(map.sites().stream().map(Site::name).toList())
            && map.groups().size() <= ClusterConfig.MAX_GROUPS + 1
            && map.groups().stream()
                .allMatch(
                    group -> group.equals(Placement.VACANT) || isWhole(group, cluster.replicas()))
            && map.nextGroup() <= ClusterConfig.MAX_GROUPS + 1
            && map.sites().stream().allMatch(site -> isWhole(site, map, cluster))
            && map.splits().stream().allMatch(split -> isWhole(split, map, cluster))
            && hasOneOriginForEachGroup(map, cluster);
    if (!isWhole) {
      throw new ConfigException("that map does not fit this cluster");
    }
  }

  private static boolean isWhole(Placement group, int replicas) {
    return group.target().size() == replicas
        && group.wish().size() == replicas
        && group.replicas().size() >= replicas
        && isDistinct(group.target())
        && isDistinct(group.wish())
        && isDistinct(group.replicas());
  }

  private static boolean isWhole(Site site, Topology map, ClusterConfig cluster) {
    List<NodeId> ring = site.ring();
    return site.groups() == cluster.groupsOfASite()
        && site.added() >= 0
        && (site.servesAt().isEmpty()
            || map.site(site.servesAt()).filter(it -> !it.isRemoved()).isPresent())
        && (site.standby() == null || isWhole(site.standby()))
        && site.fences().stream()
            .flatMap(fence -> fence.groups().stream())
            .allMatch(old -> hasZones(old.group(), map, cluster))
        && (site.isRemoved() || ring.size() >= cluster.replicas())
        && isDistinct(ring)
        && ring.stream().allMatch(node -> map.find(node).isPresent())
        && site.keptZones().values().stream().allMatch(group -> hasZones(group, map, cluster));
  }

  private static boolean isWhole(Standby standby) {
    return standby.mbit() > 0
        && standby.mbit() <= Standby.MAX_MBIT
        && !standby.nodes().isEmpty()
        && isDistinct(standby.keepers());
  }

  private static boolean isWhole(GroupSplit split, Topology map, ClusterConfig cluster) {
    return split.parent() < split.child()
        && split.version() >= 0
        && split.salt() >= 0
        && hasZones(split.parent(), map, cluster)
        && (split.site().isEmpty() || map.site(split.site()).isPresent());
  }

  private static boolean hasZones(int group, Topology map, ClusterConfig cluster) {
    return map.hasGroup(group) && group != cluster.directory();
  }

  private static boolean hasOneOriginForEachGroup(Topology map, ClusterConfig cluster) {
    IntStream ofSites =
        map.sites().stream()
            .flatMapToInt(it -> IntStream.range(it.firstGroup(), it.firstGroup() + it.groups()));
    IntStream ofSplits = map.splits().stream().mapToInt(GroupSplit::child);
    return IntStream.rangeClosed(0, cluster.directory()).allMatch(map::hasGroup)
        && IntStream.concat(ofSites, ofSplits)
            .sorted()
            .boxed()
            .toList()
            .equals(
                IntStream.range(cluster.directory() + 1, map.groups().size())
                    .filter(map::hasGroup)
                    .boxed()
                    .toList());
  }

  private static boolean isDistinct(List<?> items) {
    return Set.copyOf(items).size() == items.size();
  }
}
