package io.viewq.simulator.observe;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Write;

/**
 * One copy of an operation, sent to one node.
 *
 * @param serial counts a run's attempts from 0
 * @param resolving whether it only asks what became of the operation
 */
public record Attempt(int serial, Operation operation, NodeId node, boolean resolving) {
  public Request request() {
    Request request = operation.request();
    if (!resolving) {
      return request;
    }
    Write write = request.getWrite();
    return request.toBuilder()
        .setResolve(Resolve.newBuilder().setSession(write.getSession()).setSeq(write.getSeq()))
        .build();
  }

  @Override
  public String toString() {
    return (resolving ? "resolve " : "") + operation + " at " + node;
  }
}
