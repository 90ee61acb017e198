package io.viewq.state.tasks;

import static io.viewq.state.tasks.CommandReader.NUMBER;
import static io.viewq.state.tasks.CommandReader.TEXT;

import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.RowReader;

/** An {@code extend}, which the log has as an {@link Extend}. */
public final class LoggedExtension extends LoggedHold {
  private boolean hasLease;
  private long leaseMillis;

  /**
   * Reads the message up to that offset. Its sender has refused any field that it does not know.
   */
  LoggedExtension(RowReader in, int end) {
    super(in);
    while (in.offset() < end) {
      switch (in.unsignedInt()) {
        case Extend.TASK_FIELD_NUMBER << 3 | TEXT -> noteId(in.skipPart());
        case Extend.TOKEN_FIELD_NUMBER << 3 | NUMBER -> token = in.unsigned();
        case Extend.LEASE_MS_FIELD_NUMBER << 3 | NUMBER -> {
          hasLease = true;
          leaseMillis = in.unsigned();
        }
        default -> throw RowReader.malformed("an extension has an unknown field");
      }
    }
  }

  long leaseMillisOr(long queuesMillis) {
    return hasLease ? leaseMillis : queuesMillis;
  }

  /** Returns a write with only its task and token. */
  public Write asWrite() {
    return Write.newBuilder()
        .setExtend(Extend.newBuilder().setTask(hold().task()).setToken(token))
        .build();
  }
}
