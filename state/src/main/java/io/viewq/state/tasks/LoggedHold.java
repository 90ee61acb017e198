package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A holder's command about one task, which it names with its token. */
public abstract sealed class LoggedHold implements LoggedCommand
    permits LoggedCompletion, LoggedRequeue, LoggedExtension {
  final RowReader in;
  long token;

  private int idAt;
  private int idLength;

  /** Is null until it is asked for. */
  private @Nullable Key key;

  LoggedHold(RowReader in) {
    this.in = in;
  }

  /** Takes the length of the id that the reader has just passed. */
  final void noteId(int length) {
    idLength = length;
    idAt = in.offset() - length;
    key = null;
  }

  /** Takes the same zone each time. */
  final Key keyIn(Name zone, LiveTasks tasks) {
    if (key == null) {
      key = tasks.keyOf(zone, in.array(), idAt, idLength);
    }
    return key;
  }

  final int hashIn(Name zone, LiveTasks tasks) {
    return tasks.hashOf(zone, in.array(), idAt, idLength);
  }

  final Hold hold() {
    return new Hold(new String(in.array(), idAt, idLength, UTF_8), token);
  }

  @Override
  public final List<Hold> holds() {
    return List.of(hold());
  }
}
