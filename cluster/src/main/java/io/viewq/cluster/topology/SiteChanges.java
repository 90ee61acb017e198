package io.viewq.cluster.topology;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.Member.State;
import io.viewq.group.NodeId;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/** The changes that take all of a site's nodes out at once. */
record SiteChanges(ClusterConfig cluster, Editor editor) {
  /** Earlier releases know neither a site without nodes nor the era that follows a loss. */
  private static final int LEVEL = EraGrant.LEVEL;

  /** Gives the places of a lost site's nodes to new ones. */
  Topology replace(Topology map, MapChange.ReplaceSite change) {
    Site site = require(map, change.site());
    if (site.isRemoved()) {
      throw new ConfigException(
          "the site %s has been removed; 'viewq cluster add --site' brings it back"
              .formatted(site.name()));
    }
    List<NodeId> staying = map.stayingAt(site.name());
    if (change.nodes().stream().noneMatch(staying::contains)) {
      return map;
    } else if (!Set.copyOf(change.nodes()).equals(Set.copyOf(staying))) {
      throw new ConfigException(
          "the nodes of %s are %s, not %s".formatted(site.name(), staying, change.nodes()));
    } else if (change.heirs().size() < cluster.replicas()) {
      throw new ConfigException(
          "%s needs at least %d new nodes, one for each replica of its groups"
              .formatted(site.name(), cluster.replicas()));
    }
    // First of all, since a new node may have an old one's address.
    Topology next = Editor.each(map, staying, (m, it) -> m.with(m.member(it).in(State.LEAVING)));
    Iterator<NodeId> places = site.ring().iterator();
    for (MapChange.Newcomer newcomer : change.heirs()) {
      editor.checkNew(newcomer.address(), next.nodes().stream());
      Member heir = editor.admit(next, newcomer.address(), newcomer.rack(), site.name());
      next =
          places.hasNext()
              ? Editor.passPlaceOn(next.with(heir), map.member(places.next()), heir.node())
              : editor.putOnRings(next, heir);
    }
    next = editor.adapt(map, retireAll(next, staying));
    next = reseat(next, site.name(), next.stayingAt(site.name()), _ -> true);
    requireNoCopiesPassedOver(map, next, site.name());
    return next;
  }

  /**
   * A map that has reseated a site's groups could no longer take a forgotten promotion back. The
   * directory may have forgotten the standby too, so any other site may be its host.
   *
   * @throws ConfigException if the change gives up a site while such nodes are unheard
   */
  static void requireNoPromotionPassedOver(Proposal proposal, Topology before, Topology after) {
    String lost =
        switch (proposal.change()) {
          case MapChange.ReplaceSite change -> change.site();
          case MapChange.RemoveSite change -> change.site();
          default -> "";
        };
    if (!UnheardNodes.mayKnowOfPromotion(before)
        || Fences.of(after, lost).equals(Fences.of(before, lost))) {
      return;
    }
    List<NodeId> unheard =
        UnheardNodes.in(before).stream()
            .filter(it -> !List.of("", lost).contains(before.member(it).site()))
            .toList();
    List<NodeId> keepers =
        Standbys.of(before, lost).stream()
            .flatMap(it -> it.keepers().stream())
            .filter(unheard::contains)
            .toList();
    String doubt =
        "the directory has not heard from %s since it was recovered, and %s may have been promoted there and have gone on. Start or replace those nodes. ";
    if (!keepers.isEmpty()) {
      throw new ConfigException(
          doubt.formatted(keepers, lost)
              + "Only if the standby is lost too, give that up with 'viewq standby remove %s --force'"
                  .formatted(lost));
    } else if (!unheard.isEmpty() && !proposal.force()) {
      throw new ConfigException(
          doubt.formatted(unheard, lost)
              + "Only if their disks are lost too, or %s never had a standby there, add --force"
                  .formatted(lost));
    }
  }

  /**
   * The new nodes begin from a backup, or from nothing. The operator has asked that only for the
   * lost site's own groups, and not while a switch has put some of them elsewhere.
   */
  private static void requireNoCopiesPassedOver(Topology before, Topology after, String lost) {
    for (Site site : Standbys.sitesOf(before)) {
      Standby standby = requireNonNull(site.standby());
      boolean isTaken =
          Standbys.placesOf(before, site.name()).contains(lost)
              && (standby.switching() || !site.name().equals(lost))
              && Pool.numbersOf(before, site.name()).stream()
                  .anyMatch(it -> after.group(it).leastEra() > before.group(it).leastEra());
      if (isTaken) {
        throw new ConfigException(
            "groups of %s serve at %s, and would go back to a backup though %s has their copies; run 'viewq standby promote %1$s --to %3$s' first. Only if %3$s is lost too, give those up with 'viewq standby remove %1$s --force'"
                .formatted(
                    site.name(), lost, site.place().equals(lost) ? standby.host() : site.place()));
      }
    }
  }

  /** Takes a site's nodes out, and has its groups live as the shared ones do. */
  Topology remove(Topology map, MapChange.RemoveSite change) {
    String name = change.site();
    List<NodeId> staying = map.stayingAt(name);
    if (map.plannedSites().stream().anyMatch(it -> it.name().equals(name))) {
      return editor.adapt(map, retireAll(map, staying));
    }
    Site site = require(map, name);
    Topology next = map;
    if (!site.isRemoved()) {
      requireHostOfNone(map, name);
      if (site.standby() != null && !change.abandoned().isEmpty()) {
        throw new ConfigException(
            "the standby of %1$s may have the last copies of its tasks; take 'viewq backup DIR --site %1$s' if you want them, and then run 'viewq standby remove %1$s --force'"
                .formatted(name));
      }
      if (site.standby() != null
          && Standbys.groupsOf(map, name).stream().anyMatch(it -> !map.siteOf(it).equals(name))) {
        throw new ConfigException(
            "zones are still leaving %s, and its standby has their copies; run 'viewq cluster wait' first"
                .formatted(name));
      }
      if (Placement.without(map.ring(), staying).size() < cluster.replicas()) {
        throw new ConfigException(
            "without %s, fewer than %d nodes would be left for each group's replicas; add another site first"
                .formatted(name, cluster.replicas()));
      }
      next =
          editor.replanShared(
              retireAll(map.with(site.withRing(List.of()).servingAt(name)), staying));
    }
    return reseat(next, name, next.ring(), change.abandoned()::contains);
  }

  /**
   * @throws ConfigException if such a change has been made to a map below its level
   */
  static void requireLevel(Proposal proposal, Topology before, Topology after) {
    boolean isOfASite =
        proposal.change() instanceof MapChange.ReplaceSite
            || (proposal.change() instanceof MapChange.RemoveSite(String name, _)
                && before.site(name).isPresent());
    // A dry run passes, so that a command finds mistakes before it raises the level.
    if (isOfASite && !proposal.dryRun() && before.level() < LEVEL && !after.equals(before)) {
      throw new ConfigException(
          "that needs level %d; run 'viewq cluster upgrade' first".formatted(LEVEL));
    }
  }

  private Topology retireAll(Topology map, List<NodeId> nodes) {
    return Editor.each(map, nodes, (m, node) -> editor.retire(m, node, State.LEAVING));
  }

  /**
   * Gives other seats to those of the groups that have no majority without the site's old nodes.
   */
  private Topology reseat(Topology map, String site, List<NodeId> heirs, IntPredicate isAbandoned) {
    List<NodeId> lost =
        map.membersOf(site).stream()
            .filter(member -> member.state() == State.LEAVING)
            .map(Member::node)
            .toList();
    return new Reseating(site, /* place= */ site, lost, heirs, cluster.replicas())
        .apply(map, map.dataGroups().filter(isAbandoned).boxed().toList());
  }

  private static void requireHostOfNone(Topology map, String host) {
    for (Site guest : map.sites()) {
      if (guest.servesAt().equals(host)) {
        throw new ConfigException(
            "%s serves at %s; run 'viewq standby switch' for that first"
                .formatted(guest.name(), host));
      }
    }
    List<String> guests =
        Standbys.sitesOf(map).stream()
            .map(Site::name)
            .filter(it -> !it.equals(host))
            .filter(it -> Standbys.of(map, it).orElseThrow().host().equals(host))
            .toList();
    if (!guests.isEmpty()) {
      throw new ConfigException(
          "%s keeps the standby of %s; run 'viewq standby remove' for that first"
              .formatted(host, String.join(" and ", guests)));
    }
  }

  private static Site require(Topology map, String name) {
    return map.site(name)
        .orElseThrow(
            () ->
                new ConfigException(
                    map.plannedSite(name).isPresent()
                        ? "the site %s is still being added, and has no tasks; use 'viewq cluster replace' for its nodes"
                            .formatted(name)
                        : "there is no site %s: %s".formatted(name, NewSites.describeSites(map))));
  }
}
