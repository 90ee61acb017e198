package io.viewq.cluster.topology;

import static java.util.stream.Collectors.toMap;

import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One ring of a map, with the groups that are placed on it. Each site is a pool, which has the
 * groups of all sites that serve there. The shared pool has all nodes, the shared groups and the
 * directory, and treats each site as one rack, so that its groups' replicas are spread over the
 * sites.
 *
 * <p>If some nodes have no site, as in a cluster that was created without any, the shared pool has
 * only those. Its zones are then one warehouse's, whose writes must not begin to wait for another.
 *
 * @param site empty for the shared pool
 */
record Pool(String site) {
  static final Pool SHARED = new Pool("");

  static List<Pool> allOf(Topology map) {
    return Stream.concat(Stream.of(SHARED), map.openSites().stream().map(it -> new Pool(it.name())))
        .toList();
  }

  /** Returns the pool of the groups that are meant for that site. */
  static Pool hosting(Topology map, String site) {
    return map.site(site)
        .map(it -> it.isRemoved() ? SHARED : new Pool(it.place()))
        .orElse(new Pool(site));
  }

  /** Returns the pools on whose rings the node belongs, its site's first. */
  static List<Pool> of(Topology map, Member member) {
    List<Pool> pools = new ArrayList<>();
    map.site(member.site()).ifPresent(site -> pools.add(new Pool(site.name())));
    if (takesSharedGroupsAmong(map.nodes()).test(member)) {
      pools.add(SHARED);
    }
    return pools;
  }

  static Predicate<Member> takesSharedGroupsAmong(List<Member> nodes) {
    boolean allHaveSites = nodes.stream().noneMatch(node -> node.site().isEmpty());
    return member -> allHaveSites || member.site().isEmpty();
  }

  boolean isShared() {
    return site.isEmpty();
  }

  List<NodeId> names(Topology map) {
    return isShared() ? map.ring() : siteIn(map).ring();
  }

  NodeRing ring(Topology map, int replicas) {
    Map<NodeId, Member> byName = map.nodes().stream().collect(toMap(Member::node, this::asSeen));
    return new NodeRing(names(map).stream().map(byName::get).toList(), replicas);
  }

  /** Returns the node with what fails together in this pool as its rack. */
  Member asSeen(Member member) {
    return isShared() && !member.site().isEmpty()
        ? new Member(member.node(), member.address(), member.site(), member.site(), member.state())
        : member;
  }

  /** Returns its groups. The directory is the last of the shared ones. */
  List<Placement> groups(Topology map) {
    return numbers(map).stream().map(map::group).toList();
  }

  int movesLeft(Topology map) {
    return groups(map).stream().mapToInt(Placement::movesLeft).sum();
  }

  Topology withRing(Topology map, List<NodeId> ring) {
    return isShared() ? map.withRing(ring) : map.with(siteIn(map).withRing(ring));
  }

  Topology withGroups(Topology map, List<Placement> groups) {
    List<Placement> all = new ArrayList<>(map.groups());
    List<Integer> numbers = numbers(map);
    for (int i = 0; i < numbers.size(); i++) {
      all.set(numbers.get(i), groups.get(i));
    }
    return map.withGroups(all);
  }

  private List<Integer> numbers(Topology map) {
    List<Integer> numbers = new ArrayList<>(numbersOf(map, name -> equals(hosting(map, name))));
    if (isShared() && map.directory() >= 0) {
      numbers.add(map.directory());
    }
    return numbers;
  }

  /** Returns the groups that are meant for that site, with those that are reserved for a split. */
  static List<Integer> numbersOf(Topology map, String site) {
    return numbersOf(map, site::equals);
  }

  private static List<Integer> numbersOf(Topology map, Predicate<String> isOfSite) {
    return Stream.of(
            IntStream.range(0, isOfSite.test("") ? map.directory() : 0),
            map.sites().stream()
                .filter(it -> isOfSite.test(it.name()))
                .flatMapToInt(
                    it -> IntStream.range(it.firstGroup(), it.firstGroup() + it.groups())),
            map.splits().stream()
                .filter(split -> isOfSite.test(split.site()) && !split.isCalledOff())
                .mapToInt(GroupSplit::child))
        .flatMap(IntStream::boxed)
        .toList();
  }

  private Site siteIn(Topology map) {
    return map.site(site).orElseThrow();
  }
}
