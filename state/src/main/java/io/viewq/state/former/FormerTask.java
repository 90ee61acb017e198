package io.viewq.state.former;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.RowReader;
import org.jspecify.annotations.Nullable;

/**
 * A task as release 0.1.0 stored it. Its row stays as it is until the task changes.
 *
 * @param content an unfinished task's payload, unless that has a row of its own, or a finished
 *     task's result
 */
public record FormerTask(
    String queue,
    TaskState state,
    long ticket,
    long priority,
    long dueMillis,
    int attempt,
    boolean cancelRequested,
    @Nullable String lock,
    @Nullable String replyTo,
    @Nullable String holder,
    @Nullable String reason,
    @Nullable ByteString content) {
  /** Begins the rows of later releases. In 0.1.0 the first number was never this. */
  public static final int NOT_FORMER = 0;

  private static final int STATE = 0b111;
  private static final int HAS_PRIORITY = 1 << 3;
  private static final int HAS_DUE_TIME = 1 << 4;
  private static final int HAS_OPTIONS = 1 << 5;
  private static final int HAS_HISTORY = 1 << 6;

  /** Takes the row's first number, and a reader of the rest. */
  public static FormerTask readUnfinished(long bits, RowReader in) {
    String queue = in.text();
    TaskState state = RowReader.present(TaskState.forNumber((int) (bits & STATE)));
    long ticket = in.unsigned();
    ByteString payload = in.optionalBytes();
    long priority = (bits & HAS_PRIORITY) == 0 ? 0 : in.signed();
    long dueMillis = (bits & HAS_DUE_TIME) == 0 ? 0 : in.unsigned();
    boolean hasOptions = (bits & HAS_OPTIONS) != 0;
    String lock = hasOptions ? in.optionalText() : null;
    String replyTo = hasOptions ? in.optionalText() : null;
    boolean hasHistory = (bits & HAS_HISTORY) != 0;
    int attempt = hasHistory ? in.unsignedInt() : 0;
    boolean cancelRequested = hasHistory && in.flag();
    String holder = hasHistory ? in.optionalText() : null;
    String reason = hasHistory ? in.optionalText() : null;
    return new FormerTask(
        queue,
        state,
        ticket,
        priority,
        dueMillis,
        attempt,
        cancelRequested,
        lock,
        replyTo,
        holder,
        reason,
        payload);
  }

  /** Reads what follows the row's first number, which is when the task is forgotten. */
  public static FormerTask readFinished(RowReader in) {
    String queue = in.text();
    TaskState state = RowReader.present(TaskState.forNumber(in.unsignedInt()));
    long priority = in.signed();
    int attempt = in.unsignedInt();
    boolean cancelRequested = in.flag();
    String lock = in.optionalText();
    String reason = in.optionalText();
    return new FormerTask(
        queue,
        state,
        0,
        priority,
        0,
        attempt,
        cancelRequested,
        lock,
        null,
        null,
        reason,
        in.optionalBytes());
  }
}
