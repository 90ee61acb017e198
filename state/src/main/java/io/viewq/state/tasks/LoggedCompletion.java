package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.rows.RowReader;
import org.jspecify.annotations.Nullable;

/** A {@code complete} of one task. */
final class LoggedCompletion extends LoggedHold {
  private int resultAt;
  private @Nullable LoggedClaim next;

  LoggedCompletion(RowReader in) {
    super(in);
  }

  LoggedCompletion read(CommandReader reader) {
    noteId(in.passText());
    token = in.unsigned();
    resultAt = in.offset();
    in.passOptionalText();
    next = reader.readNextClaim();
    return this;
  }

  @Nullable ByteString result() {
    return in.seek(resultAt).optionalBytes();
  }

  @Nullable LoggedClaim next() {
    return next;
  }
}
