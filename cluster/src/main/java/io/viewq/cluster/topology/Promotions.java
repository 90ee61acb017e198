package io.viewq.cluster.topology;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The directory's step in having a site go on from its standby's copies. It is a switch whose
 * groups do not move, but get a {@link Reseating}. The usual recovery does the rest.
 */
public record Promotions(int replicas) {
  /** Returns the site at which the standby's copies are, or at which they have been promoted. */
  public static Optional<String> hostOf(Site site) {
    return Optional.ofNullable(site.standby())
        .map(standby -> site.servesAt().isEmpty() ? standby.host() : site.servesAt());
  }

  /** Returns the groups that a promotion or an undoing could take from their replicas. */
  public static Stream<Integer> groupsAtStake(Topology map) {
    return Standbys.sitesOf(map).stream()
        .flatMap(
            site ->
                Stream.concat(
                    Standbys.groupsOf(map, site.name()).stream(),
                    site.fences().stream()
                        .filter(Fence::keepsData)
                        .flatMap(fence -> groupsKeptBy(fence, map).stream())));
  }

  Topology promote(Topology map, MapChange.Promote change) {
    Site site = Standbys.requireSite(map, change.site());
    String to = Standbys.requireSite(map, change.to()).name();
    Standby standby = site.standby();
    if (standby == null) {
      throw new ConfigException(
          "%s has no standby. If it is lost, see 'viewq cluster replace-site'"
              .formatted(site.name()));
    } else if (!to.equals(site.place()) && !to.equals(standby.host())) {
      throw new ConfigException(
          "%s has no copies at %s: it serves at %s, and its standby is at %s"
              .formatted(site.name(), to, site.place(), standby.host()));
    }
    if (to.equals(site.place()) && !change.completeAtMs().isEmpty()) {
      return Fences.date(map, site.name(), change.seen(), change.completeAtMs());
    }
    boolean swaps = !to.equals(site.place());
    // An undoing takes back what the promotion took, even if some of that has moved on since.
    Optional<Fence> undone =
        site.fences().reversed().stream()
            .filter(it -> it.keepsData() && it.place().equals(to))
            .findFirst();
    // What an undoing has left to move may have stopped since.
    boolean isRepeat = !swaps && !standby.switching();
    if (isRepeat && undone.isEmpty()) {
      return map;
    }
    String lostPlace = swaps ? site.place() : standby.host();
    Topology swapped = swaps ? new Switches(replicas).swap(map, site) : map;
    List<NodeId> lost =
        map.nodes().stream()
            .filter(it -> undone.isPresent() ? !it.site().equals(to) : it.site().equals(lostPlace))
            .map(Member::node)
            .toList();
    List<Integer> covered = Standbys.groupsOf(map, site.name());
    List<Integer> groups =
        undone
            .map(
                fence ->
                    map.dataGroups()
                        .filter(
                            it ->
                                (!isRepeat && isKeptBy(fence, map, it))
                                    || (covered.contains(it) && change.waiting().contains(it)))
                        .boxed()
                        .toList())
            .orElse(covered);
    Topology next =
        new Reseating(site.name(), lostPlace, lost, map.site(to).orElseThrow().ring(), replicas)
            .promoting(swapped, groups, group -> holdersOf(group, map, site, change), change);
    if (change.seen() > 0
        && !next.equals(map)
        && site.fences().stream().anyMatch(it -> it.version() > change.seen())) {
      throw new ConfigException(
          "%s has been promoted to %s meanwhile; see 'viewq status'"
              .formatted(site.name(), site.place()));
    }
    return next;
  }

  private static List<Integer> groupsKeptBy(Fence fence, Topology map) {
    return map.dataGroups().filter(it -> isKeptBy(fence, map, it)).boxed().toList();
  }

  /**
   * Old nodes have pulled nothing since a promotion, and so have the old history only of the groups
   * that it took from them, with those that were split off later.
   */
  private static boolean isKeptBy(Fence fence, Topology map, int group) {
    return fence.group(group).isPresent()
        || map.splitOf(group)
            .filter(
                split -> split.version() > fence.version() && isKeptBy(fence, map, split.parent()))
            .isPresent();
  }

  /** Returns the nodes at the new place that may have a copy of the group, the likeliest first. */
  private static List<NodeId> holdersOf(
      int group, Topology map, Site site, MapChange.Promote change) {
    Stream<NodeId> seen = change.holders().getOrDefault(group, List.of()).stream();
    // A child that the old side lacks is made again where its parent is.
    Stream<NodeId> fenced =
        SplitLineage.of(map, group).line().reversed().stream()
            .flatMap(it -> Fences.keeping(site, it).toList().reversed().stream())
            .flatMap(old -> old.nodes().stream());
    Standby standby = requireNonNull(site.standby());
    Stream<NodeId> keepers =
        standby.keepers().stream().sorted(comparing(standby.awaited()::contains));
    return Standbys.at(
        map, change.to(), Stream.of(seen, fenced, keepers).flatMap(it -> it).distinct().toList());
  }
}
