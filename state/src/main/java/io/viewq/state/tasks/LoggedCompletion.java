package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code complete} of one task. */
public final class LoggedCompletion implements LoggedCommand {
  private final RowReader in;
  private int idAt;
  private int idLength;
  private long token;
  private int resultAt;
  private @Nullable LoggedClaim next;

  /** Is null until it is asked for. */
  private @Nullable Key key;

  LoggedCompletion(RowReader in) {
    this.in = in;
  }

  LoggedCompletion read(CommandReader reader) {
    idLength = in.passText();
    idAt = in.offset() - idLength;
    token = in.unsigned();
    resultAt = in.offset();
    in.passOptionalText();
    next = reader.readNextClaim();
    key = null;
    return this;
  }

  /** Takes the same zone each time. */
  Key keyIn(Name zone, LiveTasks tasks) {
    if (key == null) {
      key = tasks.keyOf(zone, in.array(), idAt, idLength);
    }
    return key;
  }

  int hashIn(Name zone, LiveTasks tasks) {
    return tasks.hashOf(zone, in.array(), idAt, idLength);
  }

  long token() {
    return token;
  }

  @Nullable ByteString result() {
    return in.seek(resultAt).optionalBytes();
  }

  @Nullable LoggedClaim next() {
    return next;
  }

  @Override
  public List<Hold> holds() {
    return List.of(new Hold(new String(in.array(), idAt, idLength, UTF_8), token));
  }
}
