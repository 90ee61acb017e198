package io.viewq.cluster.topology;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The directory's rules for each site's {@link Fence}s, and what others ask of them. */
public final class Fences {
  private Fences() {}

  /** Returns the site's fences, oldest first. */
  public static List<Fence> of(Topology map, String site) {
    return map.site(site).map(Site::fences).orElse(List.of());
  }

  /** Whether old nodes of the site may still be serving. */
  public static boolean isUnfenced(Topology map, String site) {
    return of(map, site).stream().anyMatch(Fences::isOpen);
  }

  /** Returns all sites of which that holds. */
  public static List<String> unfencedSites(Topology map) {
    return map.sites().stream().map(Site::name).filter(it -> isUnfenced(map, it)).toList();
  }

  /** Returns the site whose old nodes may still be serving that group, if there is one. */
  public static Optional<String> unfencedSiteOf(Topology map, int group) {
    return map.sites().stream()
        .filter(
            site ->
                site.fences().stream().anyMatch(it -> isOpen(it) && it.group(group).isPresent()))
        .map(Site::name)
        .findFirst();
  }

  /** Whether a promotion of the site has yet to be followed by a discard. */
  public static boolean keepsOldData(Topology map, String site) {
    return of(map, site).stream().anyMatch(Fence::keepsData);
  }

  /**
   * Returns the site whose discard all copies of that group are kept for, if there is one. That
   * includes the groups which had moved before a promotion in a switch, and so have no old era.
   */
  public static Optional<String> siteKeeping(Topology map, int group) {
    return map.sites().stream()
        .filter(site -> site.fences().stream().anyMatch(Fence::keepsData))
        .filter(
            site ->
                keeping(site, group).findAny().isPresent()
                    || (map.hasGroup(group)
                        && group != map.directory()
                        && Standbys.covers(map, site.name(), group)))
        .map(Site::name)
        .findFirst();
  }

  /** Returns the nodes that may have old data of the site, and stay members until its discard. */
  public static List<NodeId> nodesWithOldData(Topology map, String site) {
    if (!keepsOldData(map, site)) {
      return List.of();
    }
    return Stream.concat(
            of(map, site).stream().filter(Fence::keepsData).flatMap(it -> it.nodes().stream()),
            Standbys.of(map, site).stream().flatMap(it -> it.former().stream()))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the nodes that may have old data of that group. */
  static List<NodeId> nodesKeeping(Topology map, int group) {
    return map.sites().stream()
        .flatMap(site -> keeping(site, group))
        .flatMap(old -> old.nodes().stream())
        .toList();
  }

  /** Whether the group has an old era whose data is kept. */
  public static boolean keepsDataOf(Topology map, int group) {
    return map.sites().stream().anyMatch(site -> keeping(site, group).findAny().isPresent());
  }

  /**
   * Whether a copy in that era, on that node, is of the side that has taken the group from the
   * node's site. A keeper there may have pulled it before it heard of the promotion.
   */
  public static boolean isOfNewSide(Topology map, NodeId node, int group, long era) {
    String place = map.find(node).map(Member::site).orElse("");
    return map.sites().stream()
        .flatMap(site -> site.fences().reversed().stream())
        .filter(fence -> fence.keepsData() && fence.place().equals(place))
        .flatMap(fence -> fence.group(group).stream())
        .findFirst()
        .filter(old -> era > old.era())
        .isPresent();
  }

  /**
   * Whether a copy on that node must make the child of a split, since its rows are part of what the
   * old side keeps, or of what the new side begins from.
   */
  public static boolean needsFork(Topology map, NodeId node, int child) {
    return map.sites().stream()
        .flatMap(site -> keeping(site, child))
        .anyMatch(
            old ->
                old.nodes().contains(node)
                    || (map.group(child).owesEra() && map.replicasOf(child).contains(node)));
  }

  /**
   * Whether a lineup of that era is the old side's, though it is above the map's. It then comes
   * from a recovery by a directory that had {@linkplain ForgottenFences forgotten} the promotion.
   */
  static boolean isOfOldSide(Topology map, int group, long era) {
    return map.sites().stream()
        .flatMap(site -> keeping(site, group))
        .anyMatch(
            old ->
                old.formerEra() <= era
                    && era < old.era()
                    && era > map.group(group).assignment().lineup().era());
  }

  /** Returns what the site's promotions have left of the group, oldest first. */
  static Stream<Fence.Group> keeping(Site site, int group) {
    return site.fences().stream().filter(Fence::keepsData).flatMap(it -> it.group(group).stream());
  }

  /** Has the nodes delete the site's old data, unless that may still be needed. */
  static Topology discard(Topology map, MapChange.DiscardOldData word) {
    String site = Standbys.requireSite(map, word.site()).name();
    for (Fence fence : of(map, site).stream().filter(Fence::keepsData).toList()) {
      if (fence.version() > word.version()) {
        throw new ConfigException("%s has been promoted again meanwhile".formatted(site));
      } else if (fence.groups().stream().anyMatch(it -> map.group(it.group()).owesEra())) {
        throw new ConfigException(
            "the promotion of %s is unfinished, so its old data may be the last; run 'viewq standby promote %1$s --to %s' again"
                .formatted(site, map.site(site).orElseThrow().place()));
      } else if (isOpen(fence)) {
        throw new ConfigException(
            "the old nodes of %s are not fenced, and may still be serving. Wait until 'viewq status' shows that they are, or stop them and run 'viewq resume --site %1$s --old-nodes-stopped'"
                .formatted(site));
      }
    }
    return discard(map, site);
  }

  static Topology discard(Topology map, String site) {
    Topology next = edit(map, site, Fence::withoutData);
    return keepsOldData(map, site) ? Standbys.releaseFormerKeepers(next, site) : next;
  }

  static Topology vouch(Topology map, MapChange.VouchForFence word) {
    if (map.site(word.site()).isEmpty()) {
      throw new ConfigException(
          "there is no site %s: %s".formatted(word.site(), NewSites.describeSites(map)));
    }
    return edit(map, word.site(), it -> it.version() <= word.version() ? it.vouchedFor() : it);
  }

  static Topology record(Topology map, MapChange.Fenced report, int replicas) {
    return edit(
        map,
        report.site(),
        it ->
            it.version() == report.fence() ? it.hearing(report, map.version() + 1, replicas) : it);
  }

  /**
   * A promotion that is undone goes back to a history which left the other at the earlier one. A
   * copy that has missed a whole era may have left it anywhere, so its positions say nothing.
   */
  static Topology record(Topology map, MapChange.Kept report) {
    List<Fence.Group> kept =
        map.site(report.site()).stream().flatMap(site -> keeping(site, report.group())).toList();
    boolean hasMissedEra = kept.stream().allMatch(it -> report.fromEra() < it.formerEra());
    long position =
        kept.stream()
            .mapToLong(Fence.Group::keptTo)
            .filter(it -> it != Fence.UNKNOWN)
            .reduce(hasMissedEra ? 0 : report.position(), Math::min);
    // The time that it has from that earlier one holds only if it has kept as much.
    boolean hasKeptLess = kept.stream().anyMatch(it -> it.keptTo() > position);
    return edit(
        map,
        report.site(),
        fence ->
            fence
                .group(report.group())
                .filter(it -> fence.version() == report.fence() && it.keptTo() == Fence.UNKNOWN)
                .map(it -> hasKeptLess ? it.completeAt(Fence.UNKNOWN) : it)
                .map(it -> fence.with(it.keepingTo(position)))
                .orElse(fence));
  }

  /** Gives the groups of the fence with that version the times that they lack. */
  static Topology date(Topology map, String site, long version, Map<Integer, Long> millis) {
    return edit(map, site, fence -> fence.version() == version ? fence.dated(millis) : fence);
  }

  private static boolean isOpen(Fence fence) {
    return fence.state() == Fence.State.UNFENCED;
  }

  private static Topology edit(Topology map, String name, UnaryOperator<Fence> edit) {
    return map.site(name)
        .map(
            site ->
                map.with(
                    site.withFences(
                        site.fences().stream().map(edit).filter(it -> !it.isOver()).toList())))
        .orElse(map);
  }
}
