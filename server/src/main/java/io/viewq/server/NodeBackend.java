package io.viewq.server;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.NodeId;
import io.viewq.group.Snapshot;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.server.api.Backend;
import io.viewq.server.config.Address;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.NodeConfig;
import io.viewq.server.host.CurrentSnapshot;
import io.viewq.server.host.Host;
import io.viewq.server.host.HostedGroup;
import io.viewq.server.relay.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the client ports call. */
final class NodeBackend implements Backend {
  private final Host host;
  private final Router router;
  private final int groups;
  // Clients ask for the map as their ping, so it is rebuilt only where a sequencer has changed.
  private volatile ClusterMap map;

  NodeBackend(NodeConfig config, Host host, Router router) {
    this.host = host;
    this.router = router;
    this.groups = config.cluster().groups();
    this.map = mapOf(config);
  }

  @Override
  public void submit(ValidRequest request, Caller caller) {
    if (request.request().hasSearch()) {
      new Sweep(request.request(), caller, groups, router::submit, new SystemClock()).begin();
    } else {
      router.submit(request, caller);
    }
  }

  @Override
  public ClusterMap clusterMap() {
    ClusterMap known = map;
    ClusterMap.Builder changed = null;
    for (int group = 0; group < groups; group++) {
      int sequencer = router.sequencerOf(group);
      if (known.getGroups(group).getSequencer() != sequencer) {
        changed = changed == null ? known.toBuilder() : changed;
        changed.setGroups(group, known.getGroups(group).toBuilder().setSequencer(sequencer));
      }
    }
    if (changed != null) {
      known = changed.build();
      map = known;
    }
    return known;
  }

  @Override
  public int sequencerOf(String zone) {
    return router.sequencerOf(Zones.groupOf(zone, groups));
  }

  @Override
  public CompletableFuture<List<ReplicaState>> replicas() {
    return host.replicas();
  }

  @Override
  public boolean isReady() {
    return host.isReady();
  }

  @Override
  public CompletableFuture<List<Integer>> recover() {
    return host.recover();
  }

  @Override
  public CompletableFuture<Snapshot> backUp(int group) {
    HostedGroup hosted = group >= 0 && group < groups ? host.group(group) : null;
    return hosted == null
        ? CompletableFuture.failedFuture(
            new IllegalStateException("This node has no replica of that group."))
        : CurrentSnapshot.of(hosted);
  }

  private static ClusterMap mapOf(NodeConfig config) {
    ClusterConfig cluster = config.cluster();
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setClusterId(cluster.name())
            .setNode(config.self().number())
            .setKeepFinishedMs(cluster.keepFinished().toMillis())
            .setRetryWindowMs(cluster.retryWindow().toMillis());
    for (Address address : cluster.nodes()) {
      map.addNodes(
          NodeAddress.newBuilder()
              .setNumber(map.getNodesCount() + 1)
              .setHost(address.host())
              .setPort(address.port()));
    }
    for (int group = 0; group < cluster.groups(); group++) {
      List<NodeId> replicas = cluster.placement().replicasOf(group);
      map.addGroups(
          GroupPlacement.newBuilder()
              .addAllReplicas(replicas.stream().map(NodeId::number).toList()));
    }
    return map.build();
  }
}
