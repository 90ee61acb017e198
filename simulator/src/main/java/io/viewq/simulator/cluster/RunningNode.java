package io.viewq.simulator.cluster;

import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Topology;
import io.viewq.node.directory.Directory;
import io.viewq.node.host.Host;
import io.viewq.node.host.HostedGroup;
import io.viewq.node.host.HostedReplicas;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What clients and operators can reach of a process that has {@link NodeFiles}. */
public final class RunningNode {
  private final SimulatedProcess process;

  RunningNode(SimulatedProcess process) {
    this.process = process;
  }

  public Node machine() {
    return process.node;
  }

  public NodeConfig config() {
    return process.directory().config;
  }

  /** Returns the map by which it goes. */
  public Topology map() {
    return directory().map();
  }

  public Directory directory() {
    return process.directory().directory;
  }

  public Host host() {
    return process.host;
  }

  /** Returns the data groups of which it has a replica. */
  public List<Integer> groups() {
    return host().groups().stream().map(HostedGroup::number).toList();
  }

  /** Returns all its replicas, the directory's too. */
  public CompletableFuture<List<ReplicaState>> replicas() {
    return host()
        .replicas()
        .thenCombine(
            host().directoryReplica(),
            (data, directory) -> Stream.concat(data.stream(), directory.stream()).toList());
  }

  /** Gives a request to its replica of that group, as any router might. */
  public void submit(int group, ValidRequest request, Caller caller) {
    process.clients.execute(() -> new HostedReplicas(host()).submit(group, request, caller));
  }
}
