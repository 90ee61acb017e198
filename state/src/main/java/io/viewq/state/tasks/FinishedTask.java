package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * A task that has reached its last state, and when it is forgotten.
 *
 * @param isResultApart whether it has a large result, in a row of its own
 */
record FinishedTask(
    long deadlineMillis, Task task, @Nullable ByteString result, boolean isResultApart) {
  RowWriter write(RowWriter out) {
    TaskCodec.writeUnranked(task, out.unsigned(FormerRows.NOT_FORMER).unsigned(deadlineMillis));
    return out.optionalBytes(result).flag(isResultApart);
  }

  /** Takes the key that the task had while it was unfinished. */
  static FinishedTask read(Key key, RowReader in) {
    long first = in.unsigned();
    return first == FormerRows.NOT_FORMER
        ? new FinishedTask(
            in.unsigned(), TaskCodec.readUnranked(key, in), in.optionalBytes(), in.flag())
        : FormerRows.readFinished(key, first, in);
  }
}
