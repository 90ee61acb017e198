package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.wire.Label;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import org.jspecify.annotations.Nullable;

/** An {@code enqueue}. */
public final class LoggedEnqueue implements LoggedCommand {
  private final RowReader in;
  private final LoggedTask task;
  private long freeAtTicket;
  private int queueAt;
  private int queueLength;
  private int tasksAt;
  private int taskCount;
  private boolean hasSteps;
  private boolean hasImitatedIds;
  private boolean reopensCancelled;
  private @Nullable Label label;

  LoggedEnqueue(RowReader in) {
    this.in = in;
    this.task = new LoggedTask(in);
  }

  LoggedEnqueue read() {
    freeAtTicket = in.unsigned();
    queueLength = in.passText();
    queueAt = in.offset() - queueLength;
    taskCount = in.upTo(in.remaining());
    tasksAt = in.offset();
    hasSteps = false;
    hasImitatedIds = false;
    for (LoggedTask each = tasks(); each.next(); ) {
      hasSteps |= each.hasAfter();
      hasImitatedIds |= each.looksMadeUp();
    }
    int bits = in.upTo(Instructions.REOPENS_CANCELLED | Instructions.HAS_LABEL);
    reopensCancelled = (bits & Instructions.REOPENS_CANCELLED) != 0;
    label = (bits & Instructions.HAS_LABEL) == 0 ? null : in.message(Label.parser());
    return this;
  }

  /** Returns its only cursor, before the first task. */
  LoggedTask tasks() {
    return task.rewind(tasksAt, taskCount);
  }

  public int taskCount() {
    return taskCount;
  }

  public String queue() {
    return new String(in.array(), queueAt, queueLength, UTF_8);
  }

  Key queueIn(Name zone, Queues queues) {
    return queues.keyOf(zone, in.array(), queueAt, queueLength);
  }

  /** Returns the ticket of the sender's {@link UnusedIdsHint}. */
  long freeAtTicket() {
    return freeAtTicket;
  }

  /** Whether any task has an {@code after}. */
  boolean hasSteps() {
    return hasSteps;
  }

  /** Whether any task's id {@linkplain LoggedTask#looksMadeUp looks made up}. */
  boolean hasImitatedIds() {
    return hasImitatedIds;
  }

  boolean reopensCancelled() {
    return reopensCancelled;
  }

  @Nullable Label label() {
    return label;
  }
}
