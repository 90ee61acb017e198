package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.state.former.FormerTask;
import org.jspecify.annotations.Nullable;

/**
 * A task that has reached its last state, and when it is forgotten.
 *
 * @param firstDeadlineMillis until when it has its result. Only a renewed task outlasts that.
 * @param isResultApart whether it has a large result, in a row of its own
 */
record FinishedTask(
    long deadlineMillis,
    long firstDeadlineMillis,
    Task task,
    @Nullable ByteString result,
    boolean isResultApart) {
  private static final int IS_RESULT_APART = 1;
  private static final int IS_RENEWED = 1 << 1;

  FinishedTask(long deadlineMillis, Task task, @Nullable ByteString result, boolean isResultApart) {
    this(deadlineMillis, deadlineMillis, task, result, isResultApart);
  }

  FinishedTask renewedUntil(long millis) {
    return new FinishedTask(millis, firstDeadlineMillis, task, result, isResultApart);
  }

  /** Leaves out the result if its time is over by then. */
  FinishedTask at(long nowMillis) {
    return nowMillis < firstDeadlineMillis
        ? this
        : new FinishedTask(deadlineMillis, firstDeadlineMillis, task, null, false);
  }

  RowWriter write(RowWriter out) {
    TaskCodec.writeUnranked(task, out.unsigned(FormerTask.NOT_FORMER).unsigned(deadlineMillis));
    boolean isRenewed = deadlineMillis != firstDeadlineMillis;
    out.optionalBytes(result)
        .unsigned((isResultApart ? IS_RESULT_APART : 0) | (isRenewed ? IS_RENEWED : 0));
    return isRenewed ? out.unsigned(firstDeadlineMillis) : out;
  }

  /** Takes the key that the task had while it was unfinished. */
  static FinishedTask read(Key key, RowReader in) {
    long first = in.unsigned();
    if (first != FormerTask.NOT_FORMER) {
      FormerTask former = FormerTask.readFinished(in);
      return new FinishedTask(first, TaskCodec.withFieldsOf(former, key), former.content(), false);
    }
    long deadlineMillis = in.unsigned();
    Task task = TaskCodec.readUnranked(key, in);
    ByteString result = in.optionalBytes();
    int bits = in.upTo(IS_RESULT_APART | IS_RENEWED);
    long firstDeadlineMillis = (bits & IS_RENEWED) == 0 ? deadlineMillis : in.unsigned();
    return new FinishedTask(
        deadlineMillis, firstDeadlineMillis, task, result, (bits & IS_RESULT_APART) != 0);
  }
}
