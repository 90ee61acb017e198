package io.viewq.dispatch.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import org.jspecify.annotations.Nullable;

/** One worker's write, with the rules of each verb. Every check comes before the first change. */
record Command(Tables tables, Lifecycle lifecycle, String zone, String worker, long nowMillis) {
  Reply.Builder apply(Write write) throws Refusal {
    Reply.Builder reply = Reply.newBuilder();
    return switch (write.getCommandCase()) {
      case ENQUEUE -> reply.setEnqueued(enqueue(write.getEnqueue()));
      case CLAIM -> reply.setClaims(claim(write.getClaim()));
      case CLAIM_TASK -> reply.setClaims(claimTask(write.getClaimTask()));
      case COMPLETE -> reply.setCompleted(complete(write.getComplete()));
      case REQUEUE -> reply.setChanged(requeue(write.getRequeue()));
      case EXTEND -> reply.setChanged(extend(write.getExtend()));
      case CANCEL -> reply.setChanged(cancel(write.getCancel()));
      case RELEASE -> reply.setChanged(release(write.getRelease()));
      case UPDATE -> reply.setChanged(update(write.getUpdate()));
      case CONFIGURE -> reply.setConfigured(configure(write.getConfigure()));
      case COMMAND_NOT_SET -> throw new Invariant.Violation("a write has no command");
    };
  }

  private Enqueued.Builder enqueue(Enqueue enqueue) {
    Enqueued.Builder result = Enqueued.newBuilder();
    for (NewTask given : enqueue.getTasksList()) {
      String id = given.hasId() ? given.getId() : TaskIds.madeUp(tables, zone, nowMillis);
      boolean isNew = !given.hasId() || !tables.isTaken(zone, id, nowMillis);
      if (isNew) {
        create(new Task(zone, id, enqueue.getQueue()), given);
      }
      result.addTasks(EnqueuedTask.newBuilder().setId(id).setCreated(isNew));
    }
    return result;
  }

  private void create(Task task, NewTask given) {
    TaskIds.noteSupplied(tables.ledger(), given.getId());
    task.priority = given.getPriority();
    task.lock = given.hasLock() ? given.getLock() : null;
    task.replyTo = given.hasReplyTo() ? given.getReplyTo() : null;
    lifecycle.create(task, given.getPayload(), given.getDelayMs(), nowMillis);
  }

  private Claims.Builder claim(Claim claim) {
    Claims.Builder result = Claims.newBuilder();
    ReplyRoom room = new ReplyRoom(claim.hasMax() ? claim.getMax() : 1);
    for (int i = 0; i < claim.getQueuesCount() && !room.isFull(); i++) {
      TaskQueue queue = tables.queues().find(zone, claim.getQueues(i));
      while (queue != null && !room.isFull()) {
        Task task = firstClaimable(queue);
        if (task == null) {
          break;
        }
        ClaimedTask taken =
            take(task, claim.hasLeaseMs() ? claim.getLeaseMs() : queue.settings.getLeaseMs());
        result.addTasks(taken);
        room.add(taken.getPayload());
      }
    }
    return result;
  }

  private @Nullable Task firstClaimable(TaskQueue queue) {
    for (IndexEntry offer; (offer = tables.offers().first(queue)) != null; ) {
      Task task = tables.live().get(offer);
      Locks.Lock lock = task.lock == null ? null : tables.locks().named(zone, task.lock);
      if (lock == null || lock.holder() == null) {
        return task;
      }
      lock.park(queue);
    }
    return null;
  }

  private Claims.Builder claimTask(ClaimTask claim) throws Refusal {

    Task task = unfinished(claim.getTask());
    QueueSettings settings = tables.queues().of(task).settings;
    if (task.state != TaskState.READY || holderOfLock(task.lock) != null || settings.getPaused()) {
      throw unavailable(task);
    }
    return Claims.newBuilder()
        .addTasks(take(task, claim.hasLeaseMs() ? claim.getLeaseMs() : settings.getLeaseMs()));
  }

  private ClaimedTask take(Task task, long leaseMillis) {
    lifecycle.claim(task, worker, leaseMillis, nowMillis);
    return tables.live().asClaim(task, nowMillis);
  }

  private Completed.Builder complete(Complete complete) throws Refusal {
    Task task = heldWith(complete.getTask(), complete.getToken());
    lifecycle.complete(task, complete.hasResult() ? complete.getResult() : null, nowMillis);
    Completed.Builder result = Completed.newBuilder();
    return complete.hasNext() ? result.setNext(claim(complete.getNext())) : result;
  }

  private Changed.Builder requeue(Requeue requeue) throws Refusal {
    Task task = heldWith(requeue.getTask(), requeue.getToken());
    Lifecycle.Comeback comeback =
        new Lifecycle.Comeback(
            requeue.hasPriority() ? requeue.getPriority() : task.priority,
            requeue.getDelayMs(),
            requeue.hasReason() ? requeue.getReason() : null);
    lifecycle.requeue(task, comeback, nowMillis);
    return stateOf(task);
  }

  private Changed.Builder extend(Extend extend) throws Refusal {
    Task task = heldWith(extend.getTask(), extend.getToken());
    long leaseMillis =
        extend.hasLeaseMs() ? extend.getLeaseMs() : tables.queues().of(task).settings.getLeaseMs();
    lifecycle.extend(task, leaseMillis, nowMillis);
    return stateOf(task).setCancelRequested(task.cancelRequested);
  }

  private Changed.Builder cancel(Cancel cancel) throws Refusal {
    Task task = unfinished(cancel.getTask());
    lifecycle.cancel(task, nowMillis);
    return stateOf(task).setCancelRequested(true);
  }

  private Changed.Builder release(Release release) throws Refusal {

    Task task = unfinished(release.getTask());
    if (!task.isHeld() && task.state != TaskState.DEAD) {
      throw unavailable(task);
    }
    lifecycle.release(task, release.hasReason() ? release.getReason() : null, nowMillis);
    return stateOf(task);
  }

  private Changed.Builder update(Update update) throws Refusal {

    Task task = unfinished(update.getTask());
    if (task.state != TaskState.READY && task.state != TaskState.DELAYED) {
      throw unavailable(task);
    }
    lifecycle.update(
        task,
        update.hasQueue() ? update.getQueue() : task.queue,
        update.hasPriority() ? update.getPriority() : task.priority);
    return stateOf(task);
  }

  private Configured.Builder configure(Configure configure) {
    TaskQueue queue = tables.queues().findOrCreate(zone, configure.getQueue());
    queue.configure(configure);
    tables.queues().changed(queue);
    tables.offers().announce(queue);
    return Configured.newBuilder().setQueue(queue.name).setSettings(queue.settings);
  }

  private static Changed.Builder stateOf(Task task) {
    return Changed.newBuilder().setState(task.state);
  }

  private Task heldWith(String id, long token) throws Refusal {
    Task task = tables.live().find(zone, id);
    if (task == null) {
      finished(id); // A task that is not remembered either is refused as unknown.
    }
    if (task == null || !task.isHeldWith(token)) {
      throw Refusal.staleToken();
    }
    return task;
  }

  /** Returns the task, or refuses a finished one. */
  private Task unfinished(String id) throws Refusal {
    Task task = tables.live().find(zone, id);
    if (task == null) {
      TaskInfo info = finished(id);
      throw Refusal.unavailable(
          info.getState(), holderOfLock(info.hasLock() ? info.getLock() : null));
    }
    return task;
  }

  private TaskInfo finished(String id) throws Refusal {
    return tables.finished().require(zone, id, nowMillis);
  }

  private Refusal unavailable(Task task) {
    String holder = task.isHeld() ? task.holder : holderOfLock(task.lock);
    return Refusal.unavailable(task.state, holder);
  }

  private @Nullable String holderOfLock(@Nullable String lock) {
    return lock == null ? null : tables.locks().named(zone, lock).holder();
  }
}
