package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;

/** Reads the tasks that release 0.1.0 stored. Their rows stay as they are until they change. */
final class FormerRows {
  /** Begins the rows of later releases. In 0.1.0 the first number was never this. */
  static final int NOT_FORMER = 0;

  private static final int STATE = 0b111;
  private static final int HAS_PRIORITY = 1 << 3;
  private static final int HAS_DUE_TIME = 1 << 4;
  private static final int HAS_OPTIONS = 1 << 5;
  private static final int HAS_HISTORY = 1 << 6;

  private FormerRows() {}

  /** Takes the row's first number, and a reader of the rest. */
  static Task readTask(Key key, long bits, RowReader in) {
    Task task = new Task(key, in.text());
    task.state = RowReader.present(TaskState.forNumber((int) (bits & STATE)));
    task.ticket = in.unsigned();
    task.inlinePayload = in.optionalBytes();
    task.priority = (bits & HAS_PRIORITY) == 0 ? 0 : in.signed();
    task.dueMillis = (bits & HAS_DUE_TIME) == 0 ? 0 : in.unsigned();
    if ((bits & HAS_OPTIONS) != 0) {
      task.lock = in.optionalText();
      task.replyTo = in.optionalText();
    }
    if ((bits & HAS_HISTORY) != 0) {
      task.attempt = in.unsignedInt();
      task.cancelRequested = in.flag();
      task.holder = in.optionalText();
      task.reason = in.optionalText();
    }
    return task;
  }

  /** The same, for a finished task. */
  static FinishedTask readFinished(Key key, long deadlineMillis, RowReader in) {
    Task task = new Task(key, in.text());
    task.state = RowReader.present(TaskState.forNumber(in.unsignedInt()));
    task.priority = in.signed();
    task.attempt = in.unsignedInt();
    task.cancelRequested = in.flag();
    task.lock = in.optionalText();
    task.reason = in.optionalText();
    return new FinishedTask(deadlineMillis, task, in.optionalBytes(), false);
  }
}
