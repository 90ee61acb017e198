package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The promotions that an older map has, and that a recovered directory has forgotten. Their eras
 * outrank what the directory knows, so they are taken back without an operator's word.
 *
 * <p>One that names nodes or groups which the present map lacks comes back with their {@link
 * Adoption}. If a group has been recovered since, it is left out, and the later era wins.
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
      next =
          Reseating.withoutUndecidedSplits(next.withGroups(groups), groupsOf(site).toList())
              .with(
                  next.site(site.name())
                      .orElseThrow()
                      .servingAt(site.place())
                      .withStandby(site.standby())
                      .withFences(site.fences()));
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
        .filter(
            site ->
                site.fences().getLast().groups().stream()
                    .filter(it -> unadopted.hasGroup(it.group()))
                    .allMatch(it -> unadopted.group(it.group()).era() < it.era()))
        .toList();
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
