package io.viewq.api.survey;

import io.viewq.api.backend.StandbyHealth;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZonePrefix;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/**
 * What the cluster's map says of its nodes, beyond what clients are told.
 *
 * @param directory the nodes that have its replicas
 * @param unusual the states of the nodes that are not simply active
 * @param standbys judges those by what their keepers say
 * @param unfenced the sites whose old nodes may still be serving
 */
record Roles(
    List<NodeId> directory,
    Map<NodeId, String> unusual,
    Function<Function<NodeId, StandbyHealth.Word>, List<StandbyHealth>> standbys,
    List<String> unfenced) {
  Roles(List<NodeId> directory, Map<NodeId, String> unusual) {
    this(directory, unusual, _ -> List.of(), List.of());
  }

  /** Leaves out the standbys of the sites that have none of those zones. */
  static Roles of(Topology topology, ZonePrefix zones) {
    Map<NodeId, String> unusual = new HashMap<>();
    for (Member member : topology.nodes()) {
      if (member.state() == Member.State.DRAINING && topology.groupsOf(member.node()).isEmpty()) {
        unusual.put(member.node(), "drained");
      } else if (member.state() != Member.State.ACTIVE) {
        unusual.put(member.node(), member.state().name().toLowerCase(Locale.ROOT));
      }
    }
    return new Roles(
        topology.directoryReplicas(),
        unusual,
        words ->
            StandbyHealth.allIn(topology, words).stream()
                .filter(it -> zones.overlapsSite(it.site()))
                .toList(),
        Fences.unfencedSites(topology).stream().filter(zones::overlapsSite).toList());
  }

  String stateOf(int node) {
    return unusual.getOrDefault(new NodeId(node), "active");
  }
}
