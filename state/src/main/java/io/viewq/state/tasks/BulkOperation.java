package io.viewq.state.tasks;

import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * A {@code cancel}, {@code update} or {@code release} with a {@code where}, and how far it has got.
 * The first of those is a <em>recall</em>.
 *
 * <p>It has no list of its tasks. Each change of a task is an event, so a task that matches, and
 * has had no event since the operation began, matched then and has not been dealt with. Such a task
 * is <em>pending</em>. Whatever would change a pending task {@linkplain BulkChanges#catchUp deals
 * with it} first.
 *
 * <p>Operations may overlap. A task gets all the changes that it is owed in one step and in the
 * operations' order, so its last event still tells which of them it has yet to meet.
 */
final class BulkOperation {
  /**
   * The moment at which it began: the number of the next event, the last ticket, and group time.
   */
  record Start(long event, long ticket, long millis) {}

  final long number;
  final String zone;
  final String worker;
  final Write command;

  final @Nullable String tag;
  final @Nullable String queue;

  // The keys of those two, which each step looks up.
  final @Nullable Key tagKey;
  final @Nullable Key queueKey;

  // The three names as tasks have them.
  private final Name zoneName;
  private final @Nullable Name tagName;
  private final @Nullable Name queueName;

  /** The index of the tasks that it {@link #diverts}, but that have come to match only since. */
  final Key spared;

  Start start;

  /** See {@link BulkWalk}. */
  Rank cursor = Rank.LOWEST;

  /** How far down the walk has got among the leases or delays at the cursor. */
  Rank timersUpTo = Rank.LOWEST;

  long changedTasks;

  /** For a recall: how many of its tasks are held when their turn comes. */
  long heldTasks;

  BulkOperation(long number, String zone, String worker, Write command, Start start) {
    this.number = number;
    this.zone = zone;
    this.worker = worker;
    this.command = command;
    this.start = start;
    Where where = Requests.whereOf(command).orElseThrow();
    this.tag = where.hasTag() ? where.getTag() : null;
    this.queue = where.hasQueue() ? where.getQueue() : null;
    this.zoneName = Name.of(zone);
    this.tagName = Name.ofOptional(tag);
    this.queueName = Name.ofOptional(queue);
    this.tagKey = tag == null ? null : Keys.tag(zoneName, tag);
    this.queueKey = queue == null ? null : Keys.queue(zone, queue);
    this.spared = Keys.spared(number);
  }

  boolean isRecall() {
    return command.hasCancel();
  }

  boolean takesTag(@Nullable String name) {
    return tag == null || tag.equals(name);
  }

  boolean takesTagOf(Task task) {
    return tagName == null || tagName.equals(task.tag);
  }

  boolean takesQueue(String name) {
    return queue == null || queue.equals(name);
  }

  boolean matches(Task task) {
    return takesTagOf(task)
        && (queueName == null || queueName.equals(task.queue))
        && zoneName.equals(task.zone);
  }

  boolean mayUpdateSomeOf(Where other) {
    return command.hasUpdate()
        && (!other.hasTag() || takesTag(other.getTag()))
        && (!other.hasQueue()
            || takesQueue(other.getQueue())
            || command.getUpdate().getQueue().equals(other.getQueue()));
  }

  boolean isPending(Task task) {
    return isNewerThan(task) && matches(task);
  }

  /** Whether the task is of its zone, and has not changed since the operation began. */
  boolean isNewerThan(Task task) {
    return task.lastEvent < start.event() && zoneName.equals(task.zone);
  }

  /** Whether it can change a task whose row has that state. */
  boolean concerns(TaskState state) {
    if (command.hasRelease()) {
      boolean isOfDead = command.getRelease().getState() == TaskState.DEAD;
      return state == (isOfDead ? TaskState.DEAD : TaskState.CLAIMED);
    }
    return isRecall() || (state != TaskState.CLAIMED && state != TaskState.DEAD);
  }

  /** Returns the queue in which it leaves a task that it finds in that one. */
  String queueAfter(String before) {
    return command.getUpdate().hasQueue() ? command.getUpdate().getQueue() : before;
  }

  /** Whether it decides which recall gets a covered task that nobody holds. */
  boolean diverts(String inQueue, TaskState state) {
    return state != TaskState.CLAIMED
        && concerns(state)
        && (!command.hasUpdate() || !queueAfter(inQueue).equals(inQueue));
  }

  /**
   * Must follow a {@link TokenRenewal}'s change of held tasks' tickets. That may put some behind
   * its walk, and must not make them look claimed since it began.
   */
  void noteNewTokens(long lastTicket) {
    timersUpTo = Rank.LOWEST;
    if (command.getRelease().getState() == TaskState.OVERDUE) {
      start = new Start(start.event(), lastTicket, start.millis());
    }
  }

  /**
   * Whether a pending task that is held was overdue as the operation began. One that was overdue
   * before 0.3.0 has no event.
   */
  boolean foundOverdue(Task held) {
    return held.ticket <= start.ticket()
        && (held.hasOverdueEvent
            || (held.claimedAtMillis == 0 && held.dueMillis <= start.millis()));
  }

  Reply result() {
    Reply.Builder reply = Reply.newBuilder();
    if (isRecall()) {
      reply.setRecalled(
          Recalled.newBuilder().setCancelled(changedTasks).setCancelRequested(heldTasks));
    } else if (command.hasUpdate()) {
      reply.setUpdated(changedTasks);
    } else {
      reply.setReleased(changedTasks);
    }
    return reply.build();
  }

  void write(RowWriter out) {
    out.unsigned(number).text(zone).text(worker).bytes(command.toByteString());
    out.unsigned(start.event()).unsigned(start.ticket()).unsigned(start.millis());
    timersUpTo.write(cursor.write(out)).unsigned(changedTasks).unsigned(heldTasks);
  }

  static BulkOperation read(RowReader in) {
    BulkOperation operation =
        new BulkOperation(
            in.unsigned(),
            in.text(),
            in.text(),
            in.message(Write.parser()),
            new Start(in.unsigned(), in.unsigned(), in.unsigned()));
    operation.cursor = Rank.read(in);
    operation.timersUpTo = Rank.read(in);
    operation.changedTasks = in.unsigned();
    operation.heldTasks = in.unsigned();
    return operation;
  }
}
