package io.viewq.state.tasks;

import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.Name;
import io.viewq.rows.RowWriter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Begins {@linkplain BulkOperation bulk operations}, and changes their tasks. */
record BulkChanges(Tables tables, Lifecycle lifecycle, long nowMillis) {
  /** The job that carries one on after that. */
  record Rest(long number) implements Job {
    @Override
    public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
      BulkOperation operation = tables.bulk().numbered(number);
      BulkChanges changes = new BulkChanges(tables, lifecycle, nowMillis);
      if (changes.followsAnother(operation) || !changes.advance(operation)) {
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

  /**
   * Returns false, having changed nothing, if too many run already. So does a release of overdue
   * tasks while some lack the event by which it knows them.
   */
  boolean begin(String zone, String worker, Write command, ResultWriter result) throws Refusal {
    if (hasNewcomers(zone, Requests.whereOf(command).orElseThrow())) {
      throw Refusal.uncountedTasks();
    }
    if (!tables.bulk().hasRoomIn(zone)
        || (command.getRelease().getState() == TaskState.OVERDUE
            && new OverdueEvents(tables).areWaiting())) {
      return false;
    }
    BulkOperation.Start start =
        new BulkOperation.Start(
            tables.events().log().end(), tables.ledger().lastTicket(), nowMillis);
    BulkOperation operation =
        new BulkOperation(tables.ledger().nextQueueNumber(), zone, worker, command, start);
    operation.heldTasks = operation.isRecall() ? countHeld(operation) : 0;
    tables.bulk().add(operation);
    if (followsAnother(operation)) {
      leaveToJob(operation, result);
      return true;
    }
    EntryBudget budget = tables.budget();
    budget.allowSteps(EntryLimits.FIRST_STEPS);
    int allowed = budget.stepsLeft();
    boolean isOver = advance(operation);
    budget.spendOnSteps(allowed - budget.stepsLeft());
    if (isOver) {
      result.other(operation.result());
    } else {
      leaveToJob(operation, result);
    }
    return true;
  }

  /** Whether it may cover tasks that its sender has not counted. */
  private boolean hasNewcomers(String zone, Where where) {
    ArrivalTimes inflow;
    if (where.hasTag()) {
      Tag tag = tables.tags().peek(zone, where.getTag());
      inflow = tag == null ? new ArrivalTimes() : tag.inflow;
    } else {
      TaskQueue queue = tables.queues().peek(zone, where.getQueue());
      inflow = queue == null ? new ArrivalTimes() : queue.inflow;
    }
    return !inflow.isAsExpectedBy(where)
        || (where.hasArrivals() && where.hasQueue() && isBeingFilled(zone, where.getQueue()));
  }

  private boolean isBeingFilled(String zone, String queue) {
    return tables
        .bulk()
        .has(it -> it.zone.equals(zone) && it.command.getUpdate().getQueue().equals(queue));
  }

  private void leaveToJob(BulkOperation operation, ResultWriter result) {
    tables.jobs().add(new Rest(operation.number));
    result.running(operation.number);
  }

  /**
   * Makes the changes that running operations owe the task. This must come before any other change
   * of a task. A release spares it, unless a recall or an update must see it released. So a held
   * task may be held no longer. No row leaves the cache.
   *
   * @return whether the task is still unfinished
   */
  boolean catchUp(Task task) {
    if (tables.bulk().has(it -> it.isPending(task) && !it.command.hasRelease())) {
      changeInOrder(task);
    }
    return task.state != TaskState.CANCELLED;
  }

  /** An earlier operation may yet bring it tasks, so it does not look for its own until then. */
  private boolean followsAnother(BulkOperation next) {
    return tables
        .bulk()
        .has(it -> it.number < next.number && it.zone.equals(next.zone) && mayShareTasks(it, next));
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
    Predicate<Task> isLeaving = it -> operation.isPending(it) && operation.concerns(it.state);
    while (tables.budget().takeStep()) {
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
      Task task = tables.runs().rowOf(next, isLeaving);
      if (operation.isPending(task)) {
        changeInOrder(task);
      }
    }
    return false;
  }

  private void changeInOrder(Task task) {
    List<BulkOperation> operations = tables.bulk().newerThan(task);
    if (task.isHeld()) {
      // A recall gives a task the overdue event that it is owed. A release behind that recall would
      // take this for a sign that the lease had ended when the release began.
      operations.removeIf(it -> it.command.hasRelease() && !it.foundOverdue(task));
    }
    String heldIn = task.isHeld() ? task.queue.text() : null;
    for (BulkOperation next : operations) {
      if (heldIn != null
          && !task.isHeld()
          && next.isRecall()
          && next.takesTagOf(task)
          && next.takesQueue(heldIn)) {
        next.heldTasks--;
      }
      if (tables.states().presentFate(task).isTakenBy(next)) {
        change(next, task);
      }
    }
  }

  private void change(BulkOperation operation, Task task) {
    Name before = tables.events().actAs(Name.of(operation.worker));
    switch (operation.command.getCommandCase()) {
      case UPDATE -> update(operation, task);
      case RELEASE -> release(operation, task);
      default -> lifecycle.cancel(task, nowMillis);
    }
    operation.changedTasks += task.isHeld() ? 0 : 1;
    tables.events().actAs(before);
  }

  private void update(BulkOperation operation, Task task) {
    Update update = operation.command.getUpdate();
    long priority = update.hasPriority() ? update.getPriority() : task.priority;
    lifecycle.update(task, operation.queueAfter(task.queue.text()), priority, nowMillis);
  }

  private void release(BulkOperation operation, Task task) {
    Release release = operation.command.getRelease();
    lifecycle.release(
        task, release.hasReason() ? release.getReason() : null, isAlone(operation), nowMillis);
  }

  /** Otherwise another operation, or a command that is catching up, may still need a task's row. */
  private boolean isAlone(BulkOperation operation) {
    return !tables
        .bulk()
        .has(it -> it.number != operation.number && it.zone.equals(operation.zone));
  }
}
