package io.viewq.server.relay;

import io.viewq.dispatch.holders.Intake;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.server.topology.Member;
import io.viewq.server.topology.SiteNodes;
import io.viewq.server.topology.Topology;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Knows the other sites' groups whose holders work through this node. Those go by their own site's
 * {@link WaitTree}, so they must hear from this node directly. A lease may be of any length, so
 * none is forgotten.
 */
final class OtherSites {

  private final NodeId self;
  private final Supplier<Topology> map;
  private final Supplier<ZoneTable> zones;
  private final Set<Integer> groupsWithHolders = new TreeSet<>();
  private String site = "";
  private Predicate<NodeId> isNear = _ -> true;

  OtherSites(NodeId self, Supplier<Topology> map, Supplier<ZoneTable> zones) {
    this.self = self;
    this.map = map;
    this.zones = zones;
  }

  boolean has(NodeId node) {
    return !ownSite().isEmpty() && !isNear.test(node);
  }

  Set<Integer> groupsWithHolders() {
    return groupsWithHolders;
  }

  void passedOn(int group, Request request) {
    Write write = request.getWrite();
    if ((write.hasClaim() || write.hasClaimTask() || Intake.isHolders(request))
        && zones.get().siteOf(group).filter(name -> !name.equals(ownSite())).isPresent()) {
      groupsWithHolders.add(group);
    }
  }

  /** An added node learns its site only with its first map. */
  private String ownSite() {
    if (site.isEmpty() && !map.get().sites().isEmpty()) {
      site = map.get().find(self).map(Member::site).orElse("");
      isNear = new SiteNodes(site, map);
    }
    return site;
  }
}
