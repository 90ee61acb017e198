package io.viewq.simulator.clients;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.check.CheckFailure;
import java.util.function.Consumer;

/**
 * The first client of a zone that may be passing to a new site. It opens a session and enqueues one
 * task, and neither may get lost. Nobody can tell beforehand which group will take them, so they
 * are no {@link io.viewq.simulator.observe.Operation}s, and it judges its answers itself.
 */
public final class Settler {
  private static final String TASK = "first";

  private final Clients clients;
  private final String zone;
  private boolean hasEnqueued;

  Settler(Clients clients, String zone) {
    this.clients = clients;
    this.zone = zone;
    OpenSession.Builder open = OpenSession.newBuilder().setWorker("settler").setKey("k");
    send(Request.newBuilder().setOpenSession(open), this::enqueue);
  }

  public boolean hasEnqueued() {
    return hasEnqueued;
  }

  void audit() {
    if (hasEnqueued) {
      Request.Builder read = Request.newBuilder().setGetTask(GetTask.newBuilder().setTask(TASK));
      send(read, reply -> require(reply.hasTask(), "a zone lost its first task"));
    }
  }

  private void enqueue(Reply opened) {
    NewTask.Builder task =
        NewTask.newBuilder().setId(TASK).setPayload(ByteString.copyFromUtf8("1"));
    Write.Builder write =
        Write.newBuilder()
            .setSession(opened.getSessionOpened().getSession())
            .setSeq(1)
            .setEnqueue(Enqueue.newBuilder().setQueue(Queues.PICK).addTasks(task));
    send(Request.newBuilder().setWrite(write), this::enqueued);
  }

  private void enqueued(Reply reply) {
    require(
        reply.getFailure().getCode() != ErrorCode.SESSION_EXPIRED, "a zone lost its first session");
    hasEnqueued = reply.hasEnqueued();
  }

  private void require(boolean holds, String rule) {
    if (!holds) {
      throw new CheckFailure("Settler: " + rule, zone);
    }
  }

  private void send(Request.Builder request, Consumer<Reply> then) {
    new Retrying(clients, request.setZone(zone).build(), then).send();
  }
}
