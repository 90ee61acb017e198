package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;

/** The form in which a result is kept for retries: its position, its kind, and its fields. */
public final class StoredResult {
  private static final int ADDED = 1;
  private static final int CLAIMED = 2;
  private static final int FINISHED = 3;
  private static final int OTHER = 4;

  /** Added to the kind if its grants are in their extended form. */
  private static final int EXTENDED = 8;

  // An enqueued task's id is followed by these bits, and above them the number of its state, if
  // any.
  private static final int CREATED = 1;
  private static final int CONFLICT = 1 << 1;
  private static final int STATE_SHIFT = 2;

  private StoredResult() {}

  /** Appends the result to the writer, and returns that. */
  public static RowWriter encode(Result result, long position, RowWriter out) {
    out.unsigned(position);
    switch (result) {
      case Result.Added(List<Result.Added.Entry> tasks) -> {
        out.unsigned(ADDED).unsigned(tasks.size());
        for (int i = 0; i < tasks.size(); i++) {
          write(tasks.get(i), out);
        }
      }
      case Result.Claimed claimed -> write(CLAIMED, claimed, out);
      case Result.Finished(Result.Claimed next) -> {
        if (next == null) {
          out.unsigned(FINISHED).flag(false);
        } else {
          write(FINISHED, next, out);
        }
      }
      case Result.Running _ ->
          throw new Invariant.Violation("a running operation has no result yet");
      case Result.Other(Reply message) -> out.unsigned(OTHER).bytes(message.toByteString());
    }
    return out;
  }

  /** Returns the reply that the operation got. */
  public static Reply decode(ByteString stored) {
    RowReader in = new RowReader(stored.toByteArray());
    long position = in.unsigned();
    int kind = in.unsignedInt();
    boolean isExtended = (kind & EXTENDED) != 0;
    Result result =
        switch (kind & ~EXTENDED) {
          case ADDED -> new Result.Added(in.list(StoredResult::readAdded));
          case CLAIMED -> readClaimed(in, isExtended);
          case FINISHED -> new Result.Finished(in.flag() ? readClaimed(in, isExtended) : null);
          case OTHER -> new Result.Other(in.message(Reply.parser()));
          default -> throw new Invariant.Violation("a remembered result is of an unknown kind");
        };
    return asReply(result, position);
  }

  /** The first answer and every replay are made here, so they cannot differ. */
  public static Reply asReply(Result result, long position) {
    return RefusalTexts.explained(result.reply().setPosition(position).build());
  }

  private static void write(Result.Added.Entry task, RowWriter out) {
    int state = task.state() == null ? 0 : task.state().getNumber();
    task.key()
        .copySecondText(out)
        .unsigned(
            (state << STATE_SHIFT)
                | (task.isConflict() ? CONFLICT : 0)
                | (task.isCreated() ? CREATED : 0));
  }

  /** A result keeps a task's key, so that a replica that does not answer never decodes its id. */
  static Key readId(RowReader in) {
    return Key.of(Keys.TASK, /* first= */ "", in);
  }

  private static Result.Added.Entry readAdded(RowReader in) {
    Key key = readId(in);
    int bits = in.unsignedInt();
    int state = bits >> STATE_SHIFT;
    return new Result.Added.Entry(
        key,
        (bits & CREATED) != 0,
        state == 0 ? null : RowReader.present(TaskState.forNumber(state)),
        (bits & CONFLICT) != 0);
  }

  private static void write(int kind, Result.Claimed claimed, RowWriter out) {
    boolean isExtended = false;
    for (GrantedTask task : claimed.tasks()) {
      isExtended |= task.needsExtendedForm();
    }
    out.unsigned(isExtended ? kind | EXTENDED : kind);
    if (kind == FINISHED) {
      out.flag(true);
    }
    out.unsigned(claimed.tasks().size());
    for (GrantedTask task : claimed.tasks()) {
      task.write(out, isExtended);
    }
  }

  private static Result.Claimed readClaimed(RowReader in, boolean isExtended) {
    return new Result.Claimed(in.list(_ -> GrantedTask.read(in, isExtended)));
  }
}
