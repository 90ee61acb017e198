package io.viewq.node;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;

/** Maps of clusters with one node at each site, and one replica of each group. */
public final class SiteMaps {
  private SiteMaps() {}

  public static ClusterConfig cluster(String... sites) {
    ClusterConfig plain = TestClusters.cluster(sites.length, 1, 1);
    return new ClusterConfig(
        plain.id(),
        plain.nodes(),
        /* groups= */ 1,
        /* siteGroups= */ 1,
        plain.replicas(),
        plain.retryWindow(),
        plain.keepFinished(),
        plain.keepEvents(),
        plain.protection(),
        new Origin.Founding(List.of(), new FirstSites(List.of(sites)), false, 0, false));
  }

  /** Returns the cluster's map once the zone has been given a group of its own. */
  public static Topology withOwnGroup(ClusterConfig cluster, String zone) {
    Topology map = Topology.of(cluster);
    int parent = map.zones().groupOf(zone);
    int child = map.groups().size();
    map = after(cluster, founded(cluster, map, parent), new MapChange.MoveZones(List.of(zone), ""));
    map = after(cluster, map, new MapChange.Copied(child, map.replicasOf(parent).getFirst()));
    return founded(cluster, map, child);
  }

  public static Topology after(ClusterConfig cluster, Topology map, MapChange change) {
    return Editor.publish(new Editor(cluster).apply(map, Proposal.of(change)));
  }

  public static Topology withGroupOn(Topology map, int group, NodeId node) {
    List<Placement> groups = new ArrayList<>(map.groups());
    groups.set(group, new Placement(Assignment.founding(List.of(node)), List.of(node), true));
    return next(map, map.nodes(), groups);
  }

  private static Topology next(Topology map, List<Member> nodes, List<Placement> groups) {
    return new Topology(
        map.version() + 1,
        nodes,
        map.lastNumber(),
        map.skippedNumbers(),
        map.ring(),
        groups,
        map.nextGroup(),
        map.sites(),
        map.plannedSites(),
        map.splits(),
        map.revoked(),
        map.level());
  }

  /** Returns the map with its first node at no site, as in a cluster that began without sites. */
  public static Topology withFirstNodeAtNoSite(Topology map) {
    List<Member> nodes = new ArrayList<>(map.nodes());
    nodes.set(0, Topology.of(TestClusters.cluster(1, 1, 1)).nodes().getFirst());
    return next(map, nodes, map.groups());
  }

  private static Topology founded(ClusterConfig cluster, Topology map, int group) {
    return after(cluster, map, new MapChange.Moved(group, map.group(group).assignment().lineup()));
  }
}
