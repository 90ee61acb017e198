package io.viewq.node.relay;

import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.SiteNodes;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.ValidRequest;
import java.util.Collections;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Knows the other sites' groups whose holders work through this node. Those go by their own site's
 * {@link WaitTree}, so they must hear from this node directly. For a node without a site, every
 * site is another.
 *
 * <p>A task may be held while its zone moves to another group or site. So this remembers zones,
 * wherever they are, and finds their groups again with each map. A lease may be of any length, so
 * none is forgotten, {@linkplain SavedHolderZones even in a restart}.
 */
final class OtherSites {
  /** Further zones are remembered by their groups, which then stand for all their descendants. */
  static final int MAX_ZONES = 20_000;

  private final NodeId self;
  private final Supplier<Topology> map;
  private final Supplier<ZoneTable> zones;
  private final Set<String> usedZones = ConcurrentHashMap.newKeySet();
  private final Queue<String> newlyUsedZones = new ConcurrentLinkedQueue<>();
  private final Set<Integer> groupsOfFurtherZones = ConcurrentHashMap.newKeySet();

  // Only the router's thread uses these.
  private final Set<Integer> groupsWithHolders = new TreeSet<>();
  private long mapVersion = -1;
  private String site = "";
  private Predicate<NodeId> isNear = _ -> true;

  OtherSites(NodeId self, Supplier<Topology> map, Supplier<ZoneTable> zones) {
    this.self = self;
    this.map = map;
    this.zones = zones;
  }

  /** Must hear of each request, even one that is served here. For any thread. */
  void note(int group, ValidRequest request) {
    String zone = request.zone();
    if (!showsHolder(request) || usedZones.contains(zone)) {
      return;
    }
    if (usedZones.size() >= MAX_ZONES) {
      noteGroup(group);
    } else {
      noteZone(zone);
    }
  }

  /** Whether its sender holds a task, or may be about to. */
  static boolean showsHolder(ValidRequest request) {
    return request.claimMax() > 0
        || request.command() == Write.CommandCase.CLAIM_TASK
        || request.isHolders();
  }

  void noteZone(String zone) {
    if (usedZones.add(zone)) {
      newlyUsedZones.add(zone);
    }
  }

  void noteGroup(int group) {
    groupsOfFurtherZones.add(group);
  }

  Set<String> usedZones() {
    return Collections.unmodifiableSet(usedZones);
  }

  Set<Integer> groupsOfFurtherZones() {
    return Collections.unmodifiableSet(groupsOfFurtherZones);
  }

  boolean has(NodeId node) {
    followMap();
    return !isNear.test(node);
  }

  Set<Integer> groupsWithHolders() {
    followMap();
    for (String zone = newlyUsedZones.poll(); zone != null; zone = newlyUsedZones.poll()) {
      addIfElsewhere(zones.get().groupOf(zone));
    }
    groupsOfFurtherZones.forEach(this::addWithDescendants);
    return groupsWithHolders;
  }

  private void followMap() {
    Topology newest = map.get();
    if (newest.version() != mapVersion) {
      mapVersion = newest.version();
      site = newest.find(self).map(Member::site).orElse(site);
      isNear = new SiteNodes(site, map);
      groupsWithHolders.clear();
      usedZones.forEach(zone -> addIfElsewhere(zones.get().groupOf(zone)));
    }
  }

  private void addWithDescendants(int group) {
    addIfElsewhere(group);
    zones.get().childrenOf(group).forEach(this::addWithDescendants);
  }

  private void addIfElsewhere(int group) {
    String place = map.get().placeOf(group);
    if (!place.isEmpty() && !place.equals(site)) {
      groupsWithHolders.add(group);
    }
  }
}
