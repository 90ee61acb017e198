package io.viewq.cli.admin;

import io.viewq.protocol.wire.NodeAddress;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one node said about its replicas.
 *
 * @param problem why it said nothing; empty if it answered
 * @param arrivalObstacle why no group may move to it
 */
record NodeReport(
    NodeAddress address, String problem, List<Replica> replicas, @Nullable String arrivalObstacle) {
  NodeReport(NodeAddress address, String problem, List<Replica> replicas) {
    this(address, problem, replicas, null);
  }

  /** One entry of {@code GET /v1/node}. */
  record Replica(
      int group, String role, boolean ready, @Nullable String waitingFor, @Nullable String logEnd) {
    boolean sequences() {
      return ready && role.equals("sequencer");
    }
  }

  String name() {
    return "n" + address.getNumber();
  }

  Optional<Replica> replicaOf(int group) {
    return replicas.stream().filter(replica -> replica.group() == group).findAny();
  }

  boolean answered() {
    return problem.isEmpty();
  }
}
