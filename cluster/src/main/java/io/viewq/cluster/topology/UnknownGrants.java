package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the directory has granted in one map, and another knows nothing of. A map has all that the
 * maps before it granted, so there is nothing unless the directory was recovered in between.
 *
 * <p>Both may have given out the same numbers, so no number identifies a grant. A site or a split
 * is known by the version that began it, which no other map can have since versions begin with the
 * directory's era. A node is known by its address.
 */
public record UnknownGrants(Topology present, Topology older) {
  public boolean isEmpty() {
    return !takesZones() && nodes().isEmpty();
  }

  /** Whether the node has, or has given up, zones by one of them. */
  public boolean concern(NodeId node) {
    List<Integer> own = older.groupsOf(node);
    return groups().anyMatch(own::contains)
        || splits().stream().map(GroupSplit::parent).anyMatch(own::contains);
  }

  /** Returns the numbers that the older map has for the groups that they made. */
  public IntStream groups() {
    return IntStream.concat(
        splits().stream().mapToInt(GroupSplit::child),
        sites().stream()
            .flatMapToInt(it -> IntStream.range(it.firstGroup(), it.firstGroup() + it.groups())));
  }

  /** Names each, for people. */
  public List<String> describe() {
    return Stream.of(
            siteNames().map(name -> "site " + name),
            splits().stream().map(UnknownGrants::describe),
            nodes().stream()
                .filter(node -> !isOfASite(node))
                .map(node -> "%s at %s".formatted(node.node(), node.address())))
        .flatMap(names -> names)
        .toList();
  }

  /** Whether any has taken zones from a group, or given them back. */
  boolean takesZones() {
    return !sites().isEmpty() || !splits().isEmpty() || !plannedSites().isEmpty();
  }

  List<Site> sites() {
    return older.sites().stream()
        .filter(site -> present.site(site.name()).filter(site::hasGrantOf).isEmpty())
        .toList();
  }

  /** Leaves out those that can still be called off. */
  List<GroupSplit> splits() {
    return older.decidedSplits().stream()
        .filter(
            split ->
                present
                    .splitOf(split.child())
                    .filter(it -> it.isDecided() && it.version() == split.version())
                    .isEmpty())
        .toList();
  }

  /** Groups have given up these sites' zones, and only the map can pass them on or back. */
  List<PlannedSite> plannedSites() {
    return older.plannedSites().stream()
        .filter(site -> lastWordOn(site.name()) < site.version())
        .toList();
  }

  /** A node whose number has been used is taken for removed, unless it {@link #isNeeded}. */
  List<Member> nodes() {
    return older.nodes().stream()
        .filter(it -> present.find(it.node()).isEmpty())
        .filter(it -> !NodeNumbers.isUsed(present, it.node()) || isNeeded(it))
        .toList();
  }

  /** Whether an unknown site or group could neither serve nor be recovered without the node. */
  boolean isNeeded(Member node) {
    return isOfASite(node)
        || groups()
            .mapToObj(older::replicasOf)
            .anyMatch(seats -> seats.contains(node.node()) && !hasMajority(seats));
  }

  private boolean hasMajority(List<NodeId> seats) {
    long kept =
        seats.stream()
            .filter(it -> present.lists(it, older) || !NodeNumbers.isUsed(present, it))
            .count();
    return Majority.spare((int) kept, seats.size()) >= 0;
  }

  /** Whether the node belongs to one of the unknown sites, open or planned. */
  boolean isOfASite(Member node) {
    return node.takesReplicas() && siteNames().anyMatch(node.site()::equals);
  }

  Stream<String> siteNames() {
    return Stream.concat(
        sites().stream().map(Site::name), plannedSites().stream().map(PlannedSite::name));
  }

  private long lastWordOn(String site) {
    Optional<Long> opened = present.site(site).map(Site::cessionVersion);
    return Stream.concat(
            opened.stream(),
            present.plannedSites().stream()
                .filter(it -> it.name().equals(site))
                .map(PlannedSite::version))
        .findFirst()
        .orElse(-1L);
  }

  private static String describe(GroupSplit split) {
    List<String> zones = split.zones();
    return "group %d with %s of group %d"
        .formatted(
            split.child(),
            switch (zones.size()) {
              case 0 -> "half the zones";
              case 1 -> "zone " + zones.getFirst();
              default -> "%s and %d more zones".formatted(zones.getFirst(), zones.size() - 1);
            },
            split.parent());
  }
}
