package io.viewq.lab.link;

import com.google.protobuf.UnsafeByteOperations;
import io.viewq.client.Call;
import io.viewq.client.Session;
import io.viewq.client.TaskException;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A session of the Java client. */
final class NativeLink implements Link {
  private final Session session;

  NativeLink(Session session) {
    this.session = session;
  }

  @Override
  public CompletableFuture<Answer> send(Operation operation) {
    Call<?> call =
        switch (operation) {
          case Operation.Enqueue(String queue, var tasks) -> session.enqueue(queue, encode(tasks));
          case Operation.Claim claim -> session.claim(claim.longestWait(), encode(claim));
          case Operation.Complete complete -> session.complete(encode(complete));
          case Operation.Requeue(Grant task) ->
              session.requeue(
                  Requeue.newBuilder().setTask(task.id()).setToken(task.token()).build());
          case Operation.Extend(Grant task) ->
              session.extend(Extend.newBuilder().setTask(task.id()).setToken(task.token()).build());
          case Operation.Cancel(_, String id) -> session.cancel(id);
          case Operation.Update(_, String id, long priority) ->
              session.update(Update.newBuilder().setTask(id).setPriority(priority).build());
          case Operation.LookUp(_, String id) -> session.zone().task(id);
        };
    CompletableFuture<Reply> reply = call.wholeReply().start();
    return (operation instanceof Operation.ById ? reply.exceptionally(NativeLink::refusal) : reply)
        .thenApply(result -> decode(operation, result));
  }

  @Override
  public CompletableFuture<Counts> count(String queue) {
    return session.zone().queue(queue).start().thenApply(NativeLink::counts);
  }

  /**
   * That a task is unknown or unavailable is an answer like any other, for the checker to judge.
   */
  private static Reply refusal(Throwable thrown) {
    if (thrown instanceof TaskException refused) {
      return refused.reply();
    }
    throw new CompletionException(thrown);
  }

  @Override
  public CompletableFuture<?> setCapacity(String lock, int capacity) {
    return session.setCapacity(lock, capacity).start();
  }

  private static Claim encode(Operation.Claim claim) {
    return Claim.newBuilder().addAllQueues(claim.queues()).build();
  }

  private static List<NewTask> encode(List<Operation.NewTask> tasks) {
    List<NewTask> messages = new ArrayList<>(tasks.size());
    for (Operation.NewTask task : tasks) {
      messages.add(encode(task));
    }
    return messages;
  }

  private static NewTask encode(Operation.NewTask task) {
    // Nothing changes a payload once it is made, so the message can share its bytes.
    NewTask.Builder message =
        NewTask.newBuilder()
            .setId(task.id())
            .setPriority(task.priority())
            .setPayload(UnsafeByteOperations.unsafeWrap(task.payload()));
    if (task.tag() != null) {
      message.setTag(task.tag());
    }
    if (task.aisle() != null) {
      return message.addLocks(task.lock()).addLocks(task.aisle()).build();
    }
    return (task.lock() == null ? message : message.setLock(task.lock())).build();
  }

  private static Complete encode(Operation.Complete complete) {
    Complete.Builder message =
        Complete.newBuilder().setTask(complete.task().id()).setToken(complete.task().token());
    if (complete.next() != null) {
      message.setNext(encode(complete.next()));
    }
    return message.build();
  }

  private static Answer decode(Operation operation, Reply reply) {
    boolean tookEffect =
        switch (operation) {
          case Operation.Enqueue enqueue -> created(reply) == enqueue.tasks().size();
          case Operation.Claim _ -> reply.hasClaims();
          case Operation.Complete _ -> reply.hasCompleted();
          case Operation.Requeue _, Operation.Extend _, Operation.ById _ -> !reply.hasFailure();
        };
    return new Answer(
        reply.getPosition(),
        reply.getReplayed(),
        tookEffect && reply.getRevokedCount() == 0,
        reply.hasTask()
            ? lookedUp(reply.getTask())
            : grants(reply.hasCompleted() ? reply.getCompleted().getNext() : reply.getClaims()),
        state(reply));
  }

  private static Answer.State state(Reply reply) {
    return switch (reply.getKindCase()) {
      case CHANGED -> Answer.State.named(reply.getChanged().getState().name());
      case TASK -> Answer.State.named(reply.getTask().getState().name());
      case FAILURE ->
          reply.getFailure().getCode() == ErrorCode.TASK_NOT_FOUND
              ? Answer.State.NOT_FOUND
              : Answer.State.named(reply.getFailure().getState().name());
      default -> Answer.State.OTHER;
    };
  }

  private static List<Grant> lookedUp(TaskInfo task) {
    if (!task.hasPayload()) {
      return List.of();
    }
    return List.of(
        new Grant(
            task.getId(),
            task.getQueue(),
            task.getPayload().toByteArray(),
            task.getPriority(),
            task.getAttempt(),
            /* token= */ 0,
            task.hasLock() ? task.getLock() : null,
            task.getLocksCount() > 1 ? task.getLocks(1) : null));
  }

  private static long created(Reply reply) {
    long created = 0;
    for (EnqueuedTask task : reply.getEnqueued().getTasksList()) {
      if (task.getCreated()) {
        created++;
      }
    }
    return created;
  }

  private static List<Grant> grants(Claims claims) {
    List<Grant> grants = new ArrayList<>(claims.getTasksCount());
    for (ClaimedTask task : claims.getTasksList()) {
      grants.add(
          new Grant(
              task.getId(),
              task.getQueue(),
              task.getPayload().toByteArray(),
              task.getPriority(),
              task.getAttempt(),
              task.getToken(),
              task.hasLock() ? task.getLock() : null,
              task.getLocksCount() > 1 ? task.getLocks(1) : null));
    }
    return grants;
  }

  private static Counts counts(QueueInfo queue) {
    return new Counts(
        queue.getReady(),
        queue.getClaimed() + queue.getOverdue(),
        queue.getCompleted(),
        queue.getCancelled(),
        queue.getDelayed() + queue.getDead());
  }
}
