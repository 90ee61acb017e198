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
    boolean swaps = !to.equals(site.place());
    if (!swaps && !standby.switching()) {
      return map;
    }
    String lostPlace = swaps ? site.place() : standby.host();
    Topology swapped = swaps ? new Switches(replicas).swap(map, site) : map;
    // An undoing takes back what the promotion took, even if some of that has moved on since.
    Optional<Fence> undone =
        site.fences().reversed().stream()
            .filter(it -> it.keepsData() && it.place().equals(to))
            .findFirst();
    List<NodeId> lost =
        map.nodes().stream()
            .filter(it -> undone.isPresent() ? !it.site().equals(to) : it.site().equals(lostPlace))
            .map(Member::node)
            .toList();
    List<Integer> groups =
        undone
            .map(fence -> groupsKeptBy(fence, map))
            .orElseGet(() -> Standbys.groupsOf(map, site.name()));
    Topology next =
        new Reseating(site.name(), lostPlace, lost, map.site(to).orElseThrow().ring(), replicas)
            .promoting(swapped, groups, group -> holdersAt(to, map, site, group), change);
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
   * Old nodes have pulled nothing since a promotion, and so have only the groups that it took from
   * them, with those that were split off later. Any other moves there as usual.
   */
  private static boolean isKeptBy(Fence fence, Topology map, int group) {
    return fence.group(group).isPresent()
        || map.splitOf(group)
            .filter(
                split -> split.version() > fence.version() && isKeptBy(fence, map, split.parent()))
            .isPresent();
  }

  /** Returns the nodes at that site that may have a copy of the group, the likeliest first. */
  private static List<NodeId> holdersAt(String place, Topology map, Site site, int group) {
    // A child that the old side lacks is made again where its parent is.
    Stream<NodeId> fenced =
        SplitLineage.of(map, group).line().reversed().stream()
            .flatMap(it -> Fences.keeping(site, it).toList().reversed().stream())
            .flatMap(old -> old.nodes().stream());
    Standby standby = requireNonNull(site.standby());
    Stream<NodeId> keepers =
        standby.keepers().stream().sorted(comparing(standby.awaited()::contains));
    return Stream.concat(fenced, keepers)
        .filter(node -> map.find(node).filter(it -> it.site().equals(place)).isPresent())
        .distinct()
        .toList();
  }
}
