package io.viewq.node.relay;

import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.node.peer.RelayLinks;
import io.viewq.service.holders.HolderWaits;
import io.viewq.service.holders.HolderWaits.Scope;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** This node's places in the {@link WaitTree} of the cluster, and in that of its site. */
final class WaitTrees {

  private final NodeId self;
  private final Supplier<Topology> map;
  private final HolderWaits holders;
  private final WaitTree ofCluster;
  private final WaitTree ofSite;
  private long mapVersion = -1;
  private String site = "";

  WaitTrees(
      NodeId self, Supplier<Topology> map, HolderWaits holders, RelayLinks links, Clock clock) {
    this.self = self;
    this.map = map;
    this.holders = holders;
    this.ofCluster = new WaitTree(Scope.CLUSTER, links, clock);
    this.ofSite = new WaitTree(Scope.SITE, links, clock);
  }

  WaitTree of(Scope scope) {
    return scope == Scope.SITE ? ofSite : ofCluster;
  }

  void report() {
    Topology newest = map.get();
    if (newest.version() != mapVersion) {
      mapVersion = newest.version();
      site = newest.find(self).map(Member::site).orElse(site);
      ofCluster.setNodes(nodes(newest, _ -> true), self);
      ofSite.setNodes(nodes(newest, member -> member.site().equals(site)), self);
    }
    holders.heardOfAll(Scope.CLUSTER, ofCluster.report(holders.ofClients()));
    if (!site.isEmpty()) {
      // With what other sites' nodes tell this one, which may leave the group that they mean.
      holders.heardOfAll(Scope.SITE, ofSite.report(holders.own()));
    }
  }

  private static List<NodeId> nodes(Topology newest, Predicate<Member> isInTree) {
    return newest.nodes().stream().filter(isInTree).map(Member::node).toList();
  }
}
