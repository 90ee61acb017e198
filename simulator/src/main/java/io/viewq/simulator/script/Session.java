package io.viewq.simulator.script;

import com.google.protobuf.ByteString;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Operation;

/** A scripted worker's session. Each call retries, from the named node on, until it is decided. */
public final class Session {
  private final Scenario scenario;
  private final String id;
  private long seq;

  Session(Scenario scenario, String id) {
    this.scenario = scenario;
    this.id = id;
  }

  public Call write(NodeId node, Write.Builder write) {
    return scenario.call(node, Request.newBuilder().setWrite(write.setSession(id).setSeq(++seq)));
  }

  /** See {@link Scenario#prepare}. */
  public Operation prepare(Write.Builder write) {
    return scenario.prepare(Request.newBuilder().setWrite(write.setSession(id).setSeq(++seq)));
  }

  /** Enqueues one task in {@link Queues#PICK}. */
  public Call enqueue(NodeId node, String task) {
    return write(node, enqueueOf(task));
  }

  /** Enqueues without waiting for an earlier call, but asks to be applied after it. */
  public Call enqueueAfter(Call earlier, NodeId node, String task) {
    return write(node, enqueueOf(task).setAfter(earlier.operation().request().getWrite().getSeq()));
  }

  private static Write.Builder enqueueOf(String task) {
    return Write.newBuilder()
        .setEnqueue(Enqueue.newBuilder().setQueue(Queues.PICK).addTasks(newTask(task)));
  }

  static NewTask newTask(String task) {
    return NewTask.newBuilder().setId(task).setPayload(ByteString.copyFromUtf8("{}")).build();
  }

  /** Claims one task of {@link Queues#PICK}. */
  public Call claim(NodeId node) {
    return write(node, Write.newBuilder().setClaim(Claim.newBuilder().addQueues(Queues.PICK)));
  }
}
