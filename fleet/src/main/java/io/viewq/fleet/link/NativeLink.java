package io.viewq.fleet.link;

import com.google.protobuf.ByteString;
import io.viewq.client.Session;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A session of the Java client. */
final class NativeLink implements Link {
  private final Session session;

  NativeLink(Session session) {
    this.session = session;
  }

  @Override
  public CompletableFuture<Answer> send(Operation operation) {
    var call =
        switch (operation) {
          case Operation.Enqueue(String queue, var tasks) ->
              session.enqueue(queue, tasks.stream().map(NativeLink::encode).toList());
          case Operation.Claim(String queue) -> session.claim(queue);
          case Operation.Complete complete -> session.complete(encode(complete));
          case Operation.Requeue(Grant task) ->
              session.requeue(
                  Requeue.newBuilder().setTask(task.id()).setToken(task.token()).build());
        };
    return call.wholeReply().start().thenApply(reply -> decode(operation, reply));
  }

  @Override
  public CompletableFuture<Counts> count(String queue) {
    return session.zone().queue(queue).start().thenApply(NativeLink::counts);
  }

  private static NewTask encode(Operation.NewTask task) {
    NewTask.Builder message =
        NewTask.newBuilder().setId(task.id()).setPayload(ByteString.copyFrom(task.payload()));
    return (task.lock() == null ? message : message.setLock(task.lock())).build();
  }

  private static Complete encode(Operation.Complete complete) {
    Complete.Builder message =
        Complete.newBuilder().setTask(complete.task().id()).setToken(complete.task().token());
    if (complete.next() != null) {
      message.setNext(Claim.newBuilder().addQueues(complete.next().queue()));
    }
    return message.build();
  }

  private static Answer decode(Operation operation, Reply reply) {
    boolean tookEffect =
        switch (operation) {
          case Operation.Enqueue enqueue -> created(reply) == enqueue.tasks().size();
          case Operation.Claim _ -> reply.hasClaims();
          case Operation.Complete _ -> reply.hasCompleted();
          case Operation.Requeue _ -> reply.getChanged().getState() == TaskState.READY;
        };
    return new Answer(
        reply.getPosition(),
        reply.getReplayed(),
        tookEffect && reply.getRevokedCount() == 0,
        grants(reply.hasCompleted() ? reply.getCompleted().getNext() : reply.getClaims()));
  }

  private static long created(Reply reply) {
    return reply.getEnqueued().getTasksList().stream().filter(EnqueuedTask::getCreated).count();
  }

  private static List<Grant> grants(Claims claims) {
    List<Grant> grants = new ArrayList<>(claims.getTasksCount());
    for (ClaimedTask task : claims.getTasksList()) {
      grants.add(
          new Grant(
              task.getId(),
              task.getQueue(),
              task.getPayload().toByteArray(),
              task.getAttempt(),
              task.getToken(),
              task.hasLock() ? task.getLock() : null));
    }
    return grants;
  }

  private static Counts counts(QueueInfo queue) {
    return new Counts(
        queue.getReady(),
        queue.getClaimed() + queue.getOverdue(),
        queue.getCompleted(),
        queue.getDelayed() + queue.getDead() + queue.getCancelled());
  }
}
