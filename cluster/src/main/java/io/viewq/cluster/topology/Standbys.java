package io.viewq.cluster.topology;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.FirstSites;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The directory's rules for {@link Standby}s, and which groups each covers.
 *
 * <p>All of a site's copies are on the same few nodes. So one node can hold the site's traffic to
 * its cap, and the child of a split is made where its parent's copy is.
 */
public final class Standbys {
  private Standbys() {}

  /** Returns the sites that have one. */
  public static List<Site> sitesOf(Topology map) {
    return map.sites().stream().filter(site -> site.standby() != null).toList();
  }

  /** Leaves out those whose keepers hold old data instead, since a promotion. */
  public static List<Site> fedSitesOf(Topology map) {
    return sitesOf(map).stream().filter(site -> !Fences.keepsOldData(map, site.name())).toList();
  }

  public static Optional<Standby> of(Topology map, String site) {
    return map.site(site).map(Site::standby);
  }

  /** Returns the groups that the standby of that site copies, in ascending order. */
  public static List<Integer> groupsOf(Topology map, String site) {
    return map.dataGroups().filter(group -> covers(map, site, group)).boxed().toList();
  }

  /** Returns the sites for whose standbys the node keeps that group. */
  public static Stream<String> sitesKeptBy(Topology map, NodeId node, int group) {
    return sitesKeptBy(map, node).filter(site -> covers(map, site, group));
  }

  /** Returns the groups that the node keeps for any standby, in ascending order. */
  public static SortedSet<Integer> groupsKeptBy(Topology map, NodeId node) {
    SortedSet<Integer> groups = new TreeSet<>();
    sitesKeptBy(map, node).forEach(site -> groups.addAll(groupsOf(map, site)));
    return groups;
  }

  /**
   * Returns those of them of which it is to begin a copy if it has none. A former keeper at the
   * host only keeps what it has, since that may be a small part of a large site.
   */
  public static SortedSet<Integer> groupsDueAt(Topology map, NodeId node) {
    SortedSet<Integer> groups = new TreeSet<>();
    sitesKeptBy(map, node)
        .filter(site -> !isRetiring(map, of(map, site).orElseThrow(), node))
        .forEach(site -> groups.addAll(groupsOf(map, site)));
    return groups;
  }

  /** Whether the node waits only for the keepers at its own place to have what it has. */
  public static boolean isRetiring(Topology map, Standby standby, NodeId node) {
    return standby.former().contains(node) && !at(map, standby.host(), List.of(node)).isEmpty();
  }

  /** Returns those of the nodes that are at that site. */
  static List<NodeId> at(Topology map, String site, List<NodeId> nodes) {
    return nodes.stream()
        .filter(node -> map.find(node).filter(it -> it.site().equals(site)).isPresent())
        .toList();
  }

  private static Stream<String> sitesKeptBy(Topology map, NodeId node) {
    return fedSitesOf(map).stream()
        .filter(site -> requireNonNull(site.standby()).keepers().contains(node))
        .map(Site::name);
  }

  /**
   * Whether that site's standby copies the group: from when the group is meant for the site, and
   * until it has moved away. A shared group has none, wherever its seats are. One that was split
   * off those may begin with a seat at any site, so it counts only where it has its majority.
   */
  public static boolean covers(Topology map, String site, int group) {
    String home = map.siteOf(group);
    if (home.equals(site) || home.isEmpty() || map.splitOf(group).isEmpty()) {
      return home.equals(site);
    }
    // Until it is founded, its only rows may be those that the parent has yet to fork.
    if (map.splitOf(group)
        .filter(it -> !map.isOver(it) && covers(map, site, it.parent()))
        .isPresent()) {
      return true;
    }
    // Two sites may share nodes, so a seat there may be one that the group has for its own site.
    List<String> places = Placement.without(placesOf(map, site), placesOf(map, home));
    List<NodeId> seats = map.replicasOf(group);
    boolean isOfSharedLine =
        SplitLineage.of(map, group).line().stream().anyMatch(it -> map.siteOf(it).isEmpty());
    return places.stream()
        .map(place -> countOutside(map, place, seats))
        .anyMatch(
            elsewhere ->
                isOfSharedLine
                    ? Majority.spare(elsewhere, seats.size()) < 0
                    : elsewhere < seats.size());
  }

  /** Returns the sites that may have seats of that one's groups. */
  static List<String> placesOf(Topology map, String site) {
    return Stream.concat(
            map.site(site).map(Site::place).stream(),
            of(map, site).filter(Standby::switching).map(Standby::host).stream())
        .toList();
  }

  /** Adds a standby, or changes its rate or its number of copies. */
  static Topology add(Topology map, MapChange.AddStandby change, int clusterReplicas) {
    Site site = requireSite(map, change.site());
    Site host = requireSite(map, change.host());
    Standby old = site.standby();
    int replicas =
        change.replicas() != 0
            ? change.replicas()
            : old == null ? clusterReplicas : old.nodes().size();
    if (map.level() < Standby.LEVEL) {
      throw new ConfigException(
          "standbys need level %d; run 'viewq cluster upgrade' first".formatted(Standby.LEVEL));
    } else if (site.place().equals(host.name())) {
      throw new ConfigException(
          "%s serves at %s, so a standby there would be lost with it; name another site"
              .formatted(site.name(), host.name()));
    } else if (change.mbit() < 1 || change.mbit() > Standby.MAX_MBIT) {
      throw new ConfigException(
          "the rate must be from 1 to %d Mbit/s, not %d"
              .formatted(Standby.MAX_MBIT, change.mbit()));
    } else if (replicas < 1 || replicas > clusterReplicas) {
      throw new ConfigException(
          "a standby has from 1 to %d replicas, as many as a group has, not %d"
              .formatted(clusterReplicas, replicas));
    } else if (old != null && !old.host().equals(host.name())) {
      throw new ConfigException(
          "%s has a standby at %s, and can have only one; 'viewq standby remove %1$s' deletes that"
              .formatted(site.name(), old.host()));
    } else if (old == null && !host.equals(site) && !directoryOutlives(map, site.place())) {
      throw new ConfigException(
          "the directory would not outlive %s, which has the majority of its replicas %s, so nothing could take that site's place; add a third site first"
              .formatted(site.place(), map.directoryReplicas()));
    }
    Standby asked =
        old == null
            ? new Standby(host.name(), change.mbit(), List.of(), List.of(), List.of())
            : new Standby(
                host.name(),
                change.mbit(),
                old.nodes(),
                old.former(),
                old.awaited(),
                old.switching());
    return map.with(site.withStandby(placed(map, asked, replicas)));
  }

  /** A promotion's old data is what the keepers then have, so it goes too. */
  static Topology remove(Topology map, String name) {
    Topology next = Fences.discard(map, name);
    return next.with(requireSite(next, name).withStandby(null));
  }

  /** After a discard they have nothing to pass on. A switch still needs them. */
  static Topology releaseFormerKeepers(Topology map, String name) {
    Site site = map.site(name).orElseThrow();
    Standby standby = site.standby();
    return standby == null || standby.switching()
        ? map
        : map.with(site.withStandby(standby.succeeding(List.of())));
  }

  static Topology record(Topology map, MapChange.Filled report) {
    return map.site(report.site())
        .flatMap(site -> of(map, site.name()).map(it -> site.withStandby(filled(it, report))))
        .map(map::with)
        .orElse(map);
  }

  private static Standby filled(Standby standby, MapChange.Filled report) {
    List<NodeId> awaited = Placement.without(standby.awaited(), List.of(report.node()));
    return new Standby(
        standby.host(),
        standby.mbit(),
        standby.nodes(),
        standby.former(),
        awaited,
        standby.switching());
  }

  /** Moves copies off the nodes that are being emptied. */
  static Topology advance(Topology map) {
    Topology next = map;
    for (Site site : sitesOf(map)) {
      Standby standby = requireNonNull(site.standby());
      boolean canBe =
          map.level() >= Standby.LEVEL
              && !site.ring().isEmpty()
              && !ringOf(map, standby.host()).isEmpty();
      next =
          next.with(site.withStandby(canBe ? placed(next, standby, standby.nodes().size()) : null));
    }
    return next;
  }

  /** Refuses a change after which the directory would be lost with a site that has a standby. */
  static void requireDirectoryAsSafe(Topology before, Topology after) {
    for (Site site : sitesOf(after)) {
      if (directoryOutlives(before, site.place()) && !directoryOutlives(after, site.place())) {
        throw new ConfigException(
            "the directory would then be lost with %s, which has a standby; add nodes elsewhere first, or force the change"
                .formatted(site.place()));
      }
    }
  }

  /** Returns the nodes that keep any copies. */
  public static Stream<NodeId> keepers(Topology map) {
    return sitesOf(map).stream().flatMap(site -> requireNonNull(site.standby()).keepers().stream());
  }

  /** Whether no switch is under way, and no copy is moving to another node. */
  static boolean areSettled(Topology map) {
    return sitesOf(map).stream().noneMatch(site -> requireNonNull(site.standby()).switching())
        && beingFilled(map).isEmpty();
  }

  /** Returns the sites whose former keepers wait for heirs. Until a discard, nothing is copied. */
  public static List<Site> beingFilled(Topology map) {
    return fedSitesOf(map).stream()
        .filter(site -> !requireNonNull(site.standby()).switching())
        .filter(site -> !requireNonNull(site.standby()).former().isEmpty())
        .toList();
  }

  /**
   * A node that is taken off may have the only copy, so it keeps that until its heirs are filled.
   * Those are the new keepers, or all that stay if there are to be fewer.
   */
  static Standby placed(Topology map, Standby standby, int replicas) {
    List<NodeId> ring = ringOf(map, standby.host());
    List<NodeId> nodes =
        new ArrayList<>(
            standby.nodes().stream()
                .filter(ring::contains)
                .sorted(comparing(standby.awaited()::contains))
                .limit(replicas)
                .toList());
    List<NodeId> awaited =
        new ArrayList<>(
            replicas < standby.nodes().size()
                ? nodes
                : standby.awaited().stream().filter(nodes::contains).toList());
    while (nodes.size() < Math.min(replicas, ring.size())) {
      NodeId next = choose(map, Placement.without(ring, nodes), nodes);
      nodes.add(next);
      awaited.add(next);
    }
    List<NodeId> former =
        standby.keepers().stream()
            .filter(node -> !nodes.contains(node) && map.find(node).isPresent())
            .toList();
    boolean areNeeded = !former.isEmpty() && (standby.switching() || !awaited.isEmpty());
    return new Standby(
        standby.host(),
        standby.mbit(),
        nodes,
        areNeeded ? former : List.of(),
        areNeeded ? awaited : List.of(),
        standby.switching());
  }

  /** Picks a node in the rack that has the fewest of these copies, and then with the fewest. */
  private static NodeId choose(Topology map, List<NodeId> candidates, List<NodeId> chosen) {
    List<String> racks = chosen.stream().map(node -> map.member(node).rack()).toList();
    List<NodeId> busy = keepers(map).toList();
    return Collections.min(
        candidates,
        comparingInt((NodeId node) -> Collections.frequency(racks, map.member(node).rack()))
            .thenComparingInt(node -> Collections.frequency(busy, node)));
  }

  private static List<NodeId> ringOf(Topology map, String site) {
    return map.site(site).map(Site::ring).orElse(List.of());
  }

  private static boolean directoryOutlives(Topology map, String site) {
    List<NodeId> seats = map.group(map.directory()).target();
    return Majority.spare(countOutside(map, site, seats), seats.size()) >= 0;
  }

  private static int countOutside(Topology map, String site, List<NodeId> nodes) {
    return nodes.size() - at(map, site, nodes).size();
  }

  static Site requireSite(Topology map, String name) {
    if (map.plannedSite(name).isPresent()) {
      throw new ConfigException(
          "site %s is still being added; start its nodes, and run 'viewq cluster wait' first"
              .formatted(name));
    }
    FirstSites.requireName(name);
    return map.site(name)
        .filter(site -> !site.ring().isEmpty())
        .orElseThrow(
            () ->
                new ConfigException(
                    "there is no site %s: %s".formatted(name, NewSites.describeSites(map))));
  }
}
