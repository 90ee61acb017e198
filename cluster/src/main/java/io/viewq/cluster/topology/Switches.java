package io.viewq.cluster.topology;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The directory's steps in having a site and its standby change places. The groups get there by the
 * usual moves, onto the nodes that have their copies, and so lose nothing.
 */
public record Switches(int replicas) {
  /** Whether the site's groups are on their way to where its standby was. */
  public static boolean isUnderWay(Topology map, String site) {
    return Standbys.of(map, site).filter(Standby::switching).isPresent();
  }

  /**
   * Returns the groups that a switch waits for: the site's own, until they are all at its place,
   * and those that are moving to another site, until they have left the old one.
   */
  public static List<Integer> groupsToMove(Topology map, String site) {
    String origin = Standbys.of(map, site).map(Standby::host).orElse("");
    return Standbys.groupsOf(map, site).stream()
        .filter(
            group ->
                map.siteOf(group).equals(site)
                    ? !sitesOf(map, map.group(group)).equals(Set.of(map.placeOf(group)))
                    : sitesOf(map, map.group(group)).contains(origin))
        .toList();
  }

  /** Begins a switch, or turns one back. */
  Topology begin(Topology map, MapChange.SwitchSite change) {
    Site site = Standbys.requireSite(map, change.site());
    Site to = Standbys.requireSite(map, change.to());
    Standby standby = site.standby();
    if (site.place().equals(to.name())) {
      return map;
    }
    if (standby == null) {
      throw new ConfigException(
          "%s has no standby; run 'viewq standby add %1$s --at %s' first"
              .formatted(site.name(), to.name()));
    } else if (!standby.host().equals(to.name())) {
      throw new ConfigException(
          "%s can switch only to its standby, which is at %s"
              .formatted(site.name(), standby.host()));
    } else if (standby.nodes().size() < replicas) {
      throw new ConfigException(
          "each of a group's %d replicas must begin from a copy, and the standby keeps %d; run 'viewq standby add %s --at %s --mbit %d --replicas %1$d' first"
              .formatted(replicas, standby.nodes().size(), site.name(), to.name(), standby.mbit()));
    }
    Topology swapped = swap(map, site);
    Site next = swapped.site(site.name()).orElseThrow();
    // A replica that leaves may be the only copy at its place, though its node is no keeper.
    List<NodeId> seated =
        Standbys.groupsOf(map, site.name()).stream()
            .flatMap(group -> map.group(group).assignment().nodes().stream())
            .toList();
    List<NodeId> holders =
        Stream.concat(standby.keepers().stream(), Standbys.at(map, site.place(), seated).stream())
            .distinct()
            .toList();
    return swapped.with(next.withStandby(requireNonNull(next.standby()).switchingFrom(holders)));
  }

  /**
   * Has the site serve at its standby's host, and keep its standby where it has served. The groups
   * get targets on the old keepers, and no seat changes.
   */
  Topology swap(Topology map, Site site) {
    Standby old = requireNonNull(site.standby());
    List<NodeId> heirs =
        Stream.concat(old.nodes().stream(), map.site(old.host()).orElseThrow().ring().stream())
            .distinct()
            .limit(replicas)
            .toList();
    // Those of a switch that is turned back still have their copies.
    List<NodeId> keepers = Standbys.at(map, site.place(), old.former());
    Standby next =
        Standbys.placed(
            map,
            new Standby(site.place(), old.mbit(), keepers, List.of(), List.of()),
            old.nodes().size());
    return plan(map.with(site.servingAt(old.host()).withStandby(next)), site.name(), heirs);
  }

  /** Ends the switches whose groups have arrived, and spreads those over all nodes there. */
  Topology advance(Topology map) {
    Topology next = map;
    for (Site site : Standbys.sitesOf(map)) {
      Standby standby = requireNonNull(site.standby());
      if (standby.switching() && groupsToMove(map, site.name()).isEmpty()) {
        // The replicas have all that the former keepers at their own place had.
        List<NodeId> leavers = Standbys.at(map, standby.host(), standby.former());
        next =
            plan(
                next.with(site.withStandby(standby.succeeding(leavers))),
                site.name(),
                Pool.hosting(map, site.name()).names(map));
      }
    }
    return next;
  }

  /**
   * Whether the group must wait for another of its site. One that has seats on both sides sends all
   * its entries across the uplink, once for each far replica, and stops if that is cut at the wrong
   * time.
   */
  static boolean awaitsTurn(Topology map, List<Placement> groups, int group) {
    String site = map.siteOf(group);
    return isUnderWay(map, site)
        && !spansSites(map, groups.get(group))
        && map.dataGroups()
            .anyMatch(it -> map.siteOf(it).equals(site) && spansSites(map, groups.get(it)));
  }

  private static boolean spansSites(Topology map, Placement group) {
    return sitesOf(map, group).size() > 1;
  }

  private static Set<String> sitesOf(Topology map, Placement group) {
    return group.assignment().nodes().stream()
        .map(node -> map.find(node).map(Member::site).orElse(""))
        .collect(toSet());
  }

  /** Spreads the site's groups over those nodes. No other group moves for that. */
  private Topology plan(Topology map, String site, List<NodeId> nodes) {
    List<Integer> numbers = Pool.numbersOf(map, site);
    NodeRing ring = new NodeRing(nodes.stream().map(map::member).toList(), replicas);
    List<Placement> planned =
        new Planner(ring, numbers.stream().map(map::group).toList(), /* endsWithDirectory= */ false)
            .plan();
    List<Placement> groups = new ArrayList<>(map.groups());
    for (int i = 0; i < numbers.size(); i++) {
      groups.set(numbers.get(i), planned.get(i).withoutStrayStep());
    }
    return map.withGroups(groups);
  }
}
