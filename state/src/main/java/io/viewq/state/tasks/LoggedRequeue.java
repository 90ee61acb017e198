package io.viewq.state.tasks;

import static io.viewq.state.tasks.CommandReader.NUMBER;
import static io.viewq.state.tasks.CommandReader.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.wire.Requeue;
import io.viewq.rows.RowReader;
import io.viewq.state.tasks.Lifecycle.Attempt;
import io.viewq.state.tasks.Lifecycle.Comeback;

/** A {@code requeue}, which the log has as a {@link Requeue}. */
final class LoggedRequeue extends LoggedHold {
  private static final int NO_REASON = -1;

  private long delayMillis = Comeback.BACKOFF;
  private boolean hasPriority;
  private long priority;
  private int reasonAt = NO_REASON;
  private int reasonLength;
  private boolean isDead;
  private boolean isCounted = true;

  /**
   * Reads the message up to that offset. Its sender has refused any field that it does not know.
   */
  LoggedRequeue(RowReader in, int end) {
    super(in);
    while (in.offset() < end) {
      switch (in.unsignedInt()) {
        case Requeue.TASK_FIELD_NUMBER << 3 | TEXT -> noteId(in.skipPart());
        case Requeue.TOKEN_FIELD_NUMBER << 3 | NUMBER -> token = in.unsigned();
        case Requeue.DELAY_MS_FIELD_NUMBER << 3 | NUMBER -> delayMillis = in.unsigned();
        case Requeue.PRIORITY_FIELD_NUMBER << 3 | NUMBER -> {
          hasPriority = true;
          priority = in.signed();
        }
        case Requeue.REASON_FIELD_NUMBER << 3 | TEXT -> {
          reasonLength = in.skipPart();
          reasonAt = in.offset() - reasonLength;
        }
        case Requeue.DEAD_FIELD_NUMBER << 3 | NUMBER -> isDead = in.flag();
        case Requeue.COUNT_ATTEMPT_FIELD_NUMBER << 3 | NUMBER -> isCounted = in.flag();
        default -> throw RowReader.malformed("a requeue has an unknown field");
      }
    }
  }

  Comeback comebackOf(Task task) {
    return new Comeback(
        hasPriority ? priority : task.priority,
        delayMillis,
        reasonAt == NO_REASON ? null : new String(in.array(), reasonAt, reasonLength, UTF_8),
        isDead ? Attempt.LAST : isCounted ? Attempt.COUNTED : Attempt.UNCOUNTED);
  }
}
