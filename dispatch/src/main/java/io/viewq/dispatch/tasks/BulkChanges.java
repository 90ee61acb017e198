package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.RowWriter;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import org.jspecify.annotations.Nullable;

/** Begins {@linkplain BulkOperation bulk operations}, and changes their tasks. */
record BulkChanges(Tables tables, Lifecycle lifecycle, long nowMillis) {
  /**
   * How many held tasks that need no change one turn passes without using a step. A renewed lease
   * moves its task ahead of the cursor again, so a turn of few steps might never reach the end.
   */
  private static final int FREE_PASSES = 128;

  /** The job that carries one on after that. */
  record Rest(long number) implements Job {
    @Override
    public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
      BulkOperation operation = tables.bulk().numbered(number);
      BulkChanges changes = new BulkChanges(tables, lifecycle, nowMillis);
      if (tables.bulk().isWaiting(operation)) {
        if (changes.mustWait(operation)) {
          return this;
        }
        operation = changes.afterWaiting(operation);
        changes.start(operation);
      }
      if (!changes.advance(operation)) {
        return this;
      }
      tables.bulk().ended = new TaskBoard.Ended(number, operation.result());
      tables.budget().endSteps(); // It takes the message's position, which no two writes may share.
      return null;
    }

    @Override
    public void write(RowWriter out) {
      out.unsigned(BULK_OPERATION).unsigned(number);
    }
  }

  /** Returns null, having changed nothing, if too many commands wait already. */
  @Nullable Result begin(String zone, String worker, Write command) {
    BulkOperation operation =
        new BulkOperation(
            tables.ledger().nextQueueNumber(),
            zone,
            worker,
            command,
            startNow(tables.ledger().lastTicket()));
    if (mustWait(operation)) {
      return tables.bulk().addWaiting(operation) ? leaveToJob(operation) : null;
    }
    start(operation);
    EntryBudget budget = tables.budget();
    budget.allowSteps(EntryLimits.FIRST_STEPS);
    int allowed = budget.stepsLeft();
    boolean isOver = advance(operation);
    budget.spendOnSteps(allowed - budget.stepsLeft());
    return isOver ? operation.result() : leaveToJob(operation);
  }

  /** A release keeps the ticket of its first entry, so that it spares whoever claimed meanwhile. */
  private BulkOperation afterWaiting(BulkOperation waited) {
    long ticket =
        waited.command.hasRelease() ? waited.start.ticket() : tables.ledger().lastTicket();
    return new BulkOperation(
        waited.number, waited.zone, waited.worker, waited.command, startNow(ticket));
  }

  private BulkOperation.Start startNow(long lastTicket) {
    return new BulkOperation.Start(tables.events().log().end(), lastTicket, nowMillis);
  }

  private void start(BulkOperation operation) {
    operation.heldTasks = operation.isRecall() ? countHeld(operation) : 0;
    tables.bulk().add(operation);
  }

  private Result leaveToJob(BulkOperation operation) {
    tables.jobs().add(new Rest(operation.number));
    return new Result.Running(operation.number);
  }

  /**
   * Makes the change that a running recall or update owes the task, if any. This must come before
   * any other change of a task. No row leaves the cache.
   *
   * @return whether the task is still unfinished
   */
  boolean catchUp(Task task) {
    BulkOperation operation = tables.bulk().awaiting(task);
    if (operation != null && !operation.command.hasRelease()) {
      change(operation, task);
    }
    return task.state != TaskState.CANCELLED;
  }

  /** A task's {@code overdue} event tells a release whether it was overdue at the start. */
  private boolean mustWait(BulkOperation next) {
    return !tables.bulk().hasRoomIn(next.zone)
        || tables.bulk().waitingIn(next.zone).stream()
            .anyMatch(it -> it.number < next.number && (next.tag == null || it.takesTag(next.tag)))
        || tables.bulk().in(next.zone).stream().anyMatch(earlier -> mayShareTasks(earlier, next))
        || (next.command.getRelease().getState() == TaskState.OVERDUE
            && new OverdueEvents(tables).areWaiting());
  }

  private boolean mayShareTasks(BulkOperation earlier, BulkOperation next) {
    if (next.tag != null && !earlier.takesTag(next.tag)) {
      return false;
    } else if (earlier.command.getUpdate().getQueue().equals(next.queue)) {
      return true;
    } else if (next.queue != null && !earlier.takesQueue(next.queue)) {
      return false;
    }
    String tagName = next.tag != null ? next.tag : earlier.tag;
    String queueName = next.queue != null ? next.queue : earlier.queue;
    if (tagName == null || queueName == null) {
      return true;
    }
    Tag tag = tables.tags().peek(next.zone, tagName);
    TaskQueue queue = tables.queues().peek(next.zone, queueName);
    return tag != null
        && queue != null
        && tables.tags().tasksOf(tag).firstPartFrom(queue.number) == queue.number;
  }

  private long countHeld(BulkOperation recall) {
    Tag tag = recall.tag == null ? null : tables.tags().peek(recall.zone, recall.tag);
    if (recall.queue == null) {
      return tag == null ? 0 : tag.held;
    }
    TaskQueue queue = tables.queues().peek(recall.zone, recall.queue);
    Counts counts = queue == null ? new Counts() : tables.tallies().matching(recall, queue);
    return counts.of(TaskState.CLAIMED) + counts.of(TaskState.OVERDUE);
  }

  /** Returns whether the operation is over. */
  private boolean advance(BulkOperation operation) {
    BulkWalk walk = new BulkWalk(tables, operation);
    int freePasses = FREE_PASSES;
    boolean wasFree = false;
    while (wasFree || tables.budget().takeStep()) {
      tables.room().make();
      IndexEntry next = walk.next();
      if (next == null) {
        tables.runs().endWalk();
        tables.bulk().remove(operation);
        if (!tables.bulk().sparedBy(operation).isEmpty()) {
          tables.jobs().add(new IndexRemoval(operation.spared));
        }
        return true;
      }
      Task task = tables.runs().rowOf(next);
      boolean isPending = operation.isPending(task);
      wasFree = !isPending && task.isHeld() && freePasses-- > 0;
      if (isPending) {
        change(operation, task);
      }
    }
    return false;
  }

  private void change(BulkOperation operation, Task task) {
    String before = tables.events().actAs(operation.worker);
    Write command = operation.command;
    boolean counts =
        switch (command.getCommandCase()) {
          case UPDATE -> update(command.getUpdate(), task);
          case RELEASE -> release(command.getRelease(), operation.start, task);
          default -> cancel(task);
        };
    operation.changedTasks += counts ? 1 : 0;
    tables.events().actAs(before);
  }

  private boolean cancel(Task task) {
    lifecycle.cancel(task, nowMillis);
    return !task.isHeld();
  }

  private boolean update(Update update, Task task) {
    if (task.isHeld() || task.state == TaskState.DEAD) {
      return false;
    }
    lifecycle.update(
        task,
        update.hasQueue() ? update.getQueue() : task.queue,
        update.hasPriority() ? update.getPriority() : task.priority,
        nowMillis);
    return true;
  }

  /** A restore gives a held task a new ticket. One that was overdue before 0.3.0 has no event. */
  private boolean release(Release release, BulkOperation.Start start, Task task) {
    boolean isAsAtStart =
        tables.states().of(task) == release.getState()
            && task.ticket <= start.ticket()
            && (!task.isHeld()
                || task.hasOverdueEvent
                || (task.claimedAtMillis == 0 && task.dueMillis <= start.millis()));
    if (isAsAtStart) {
      lifecycle.release(task, release.hasReason() ? release.getReason() : null, nowMillis);
    }
    return isAsAtStart;
  }
}
