package io.viewq.simulator.clients;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Caller;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Node;
import java.util.function.Consumer;

/**
 * The first client of a zone that may be passing to a new site. It opens a session and enqueues one
 * task, and neither may get lost. Nobody can tell beforehand which group will take them, so they
 * are no {@link io.viewq.simulator.observe.Operation}s, and it judges its answers itself.
 */
public final class Settler {
  private static final String TASK = "first";
  private static final int RETRY_MILLIS = 400;

  private final Clients clients;
  private final String zone;
  private boolean hasEnqueued;

  Settler(Clients clients, String zone) {
    this.clients = clients;
    this.zone = zone;
    OpenSession.Builder open = OpenSession.newBuilder().setWorker("settler").setKey("k");
    new Step(Request.newBuilder().setOpenSession(open), this::enqueue).send();
  }

  public boolean hasEnqueued() {
    return hasEnqueued;
  }

  void audit() {
    if (hasEnqueued) {
      Request.Builder read = Request.newBuilder().setGetTask(GetTask.newBuilder().setTask(TASK));
      new Step(read, reply -> require(reply.hasTask(), "a zone lost its first task")).send();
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
    new Step(Request.newBuilder().setWrite(write), this::enqueued).send();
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

  /** One request, which goes to one node after another until it has a final answer. */
  private final class Step implements Caller {
    private final Request request;
    private final Consumer<Reply> then;
    private boolean isOver;

    Step(Request.Builder request, Consumer<Reply> then) {
      this.request = request.setZone(zone).build();
      this.then = then;
      clients.noteBegun();
    }

    void send() {
      if (!isOver) {
        Node node = clients.dice.pick(clients.cluster.nodes());
        int group = clients.cluster.registry().groupOf(zone);
        node.onClientThread(() -> node.submit(group, Clients.validate(request), this));
        clients.world.scheduler().afterMillis(RETRY_MILLIS, this::send);
      }
    }

    @Override
    public void reply(Reply reply) {
      if (!isOver && !Replies.asksForRetry(reply.getFailure().getCode())) {
        isOver = true;
        clients.noteEnded();
        then.accept(reply);
      }
    }

    @Override
    public boolean isGone() {
      return false;
    }
  }
}
