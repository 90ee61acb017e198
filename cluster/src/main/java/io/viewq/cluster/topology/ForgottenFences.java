package io.viewq.cluster.topology;

import static java.util.Comparator.comparingLong;

import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The promotions that an older map has, and that a recovered directory has forgotten. They are
 * taken back without an operator's word, since their old side keeps its data until a discard.
 *
 * <p>One that names nodes or groups which the present map lacks comes back with their {@link
 * Adoption}. If a group has been recovered at the old side since, that is part of the old side too.
 * The promoted history then begins an era above it, and so a quarantine.
 *
 * @param present the directory's map, perhaps with what is being adopted
 * @param unadopted the directory's map alone, whose eras show what it has recovered
 */
public record ForgottenFences(Topology present, Topology older, Topology unadopted) {
  public ForgottenFences(Topology present, Topology older) {
    this(present, older, present);
  }

  public boolean isEmpty() {
    return sites().isEmpty();
  }

  Topology restoredIn(Topology map) {
    Topology next = map;
    for (Site site : sites()) {
      List<Placement> groups = new ArrayList<>(next.groups());
      // One that had kept its majority in the middle of a move must not go on to the lost place.
      // Nor must the child of a split that is yet to be decided.
      Pool.numbersOf(older, site.name()).stream()
          .filter(
              group ->
                  hasSameOrigin(group)
                      && older.group(group).target().stream()
                          .allMatch(it -> present.lists(it, older)))
          .forEach(
              group ->
                  groups.set(
                      group,
                      groups.get(group).towards(older.group(group).target()).withoutStrayStep()));
      groupsOf(site).forEach(group -> groups.set(group, older.group(group)));
      List<Fence> fences = new ArrayList<>(site.fences());
      for (Fence.Group taken : recoveredSince(site)) {
        Fence.Group old = withRecovery(taken);
        groups.set(
            old.group(),
            groups.get(old.group()).aheadOfOldSide(old.era()).withGrant(lastGrantOf(old.group())));
        fences.set(fences.size() - 1, fences.getLast().with(old).reopened());
      }
      next =
          Reseating.withoutUndecidedSplits(next.withGroups(groups), groupsOf(site).toList())
              .with(
                  next.site(site.name())
                      .orElseThrow()
                      .servingAt(site.place())
                      .withStandby(site.standby())
                      .withFences(fences));
    }
    return next;
  }

  private List<Site> sites() {
    return older.sites().stream()
        .filter(site -> !site.fences().isEmpty() && site.fences().getLast().keepsData())
        .filter(
            site ->
                present
                    .site(site.name())
                    .filter(it -> it.hasGrantOf(site) && !it.isRemoved())
                    .filter(it -> !it.fences().equals(site.fences()))
                    .isPresent())
        .filter(
            site ->
                groupsOf(site).allMatch(this::isSameGroup)
                    && nodesOf(site).allMatch(it -> present.lists(it, older)))
        .filter(site -> recoveredSince(site).stream().allMatch(this::canOutrankRecovery))
        .toList();
  }

  /** These include all groups of a promotion that the directory has never forgotten. */
  private List<Fence.Group> recoveredSince(Site site) {
    return site.fences().getLast().groups().stream()
        .filter(it -> unadopted.hasGroup(it.group()))
        .filter(it -> unadopted.group(it.group()).era() >= it.era())
        .toList();
  }

  /**
   * A map that has ever had this promotion, or a later one, demands an era above its fence. A node
   * with a seat in both histories has gone on to the later. And a zone that the promoted group has
   * split off has had two owners, so that needs an adoption.
   */
  private boolean canOutrankRecovery(Fence.Group taken) {
    Placement recovered = unadopted.group(taken.group());
    return recovered.leastEra() <= taken.era()
        && Collections.disjoint(
            recovered.assignment().nodes(), older.group(taken.group()).assignment().nodes())
        && new UnknownGrants(present, older).splits().isEmpty();
  }

  /** Nobody knows what the two histories have in common. */
  private Fence.Group withRecovery(Fence.Group taken) {
    int group = taken.group();
    Placement recovered = unadopted.group(group);
    long reportedEra = recovered.assignment().lineup().era();
    return new Fence.Group(
        group,
        Math.max(
                SplitLineage.of(unadopted, group).lastEra(),
                SplitLineage.of(older, group).lastEra())
            + 1,
        reportedEra >= taken.era() ? reportedEra : recovered.era(),
        Stream.concat(taken.nodes().stream(), recovered.assignment().nodes().stream())
            .distinct()
            .toList(),
        Fence.UNKNOWN,
        /* keptTo= */ 0);
  }

  private @Nullable EraGrant lastGrantOf(int group) {
    return Stream.of(unadopted, older)
        .flatMap(map -> Stream.ofNullable(map.group(group).grant()))
        .max(comparingLong(EraGrant::era))
        .orElse(null);
  }

  private boolean isSameGroup(int group) {
    return hasSameOrigin(group) && present.splitOf(group).map(GroupSplit::isDecided).orElse(true);
  }

  private boolean hasSameOrigin(int group) {
    return present.hasGroup(group)
        && present
            .splitOf(group)
            .map(GroupSplit::version)
            .equals(older.splitOf(group).map(GroupSplit::version));
  }

  private static Stream<Integer> groupsOf(Site site) {
    return site.fences().stream().flatMap(it -> it.groups().stream()).map(Fence.Group::group);
  }

  private Stream<NodeId> nodesOf(Site site) {
    return groupsOf(site)
        .map(older::group)
        .flatMap(it -> Stream.concat(it.assignment().nodes().stream(), it.target().stream()));
  }
}
