package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.RowReader;

/**
 * The form in which a result is kept for retries: its position, its kind, and its fields. A {@link
 * ResultWriter} writes it.
 */
public final class StoredResult {
  static final int ADDED = 1;
  static final int CLAIMED = 2;
  static final int FINISHED = 3;
  static final int OTHER = 4;

  /** Added to the kind if its grants are in their extended form. */
  static final int EXTENDED = 8;

  // An enqueued task's id is followed by these bits, and above them the number of its state, if
  // any.
  static final int CREATED = 1;
  static final int CONFLICT = 1 << 1;
  static final int STATE_SHIFT = 2;

  // An extended grant ends with a bit for each further field that it has, and those fields.
  static final int HAS_ENQUEUED_AT = 1;
  static final int HAS_TAG = 1 << 1;

  private StoredResult() {}

  public static Reply decode(ByteString stored) {
    return decode(stored.toByteArray());
  }

  /** The first answer and every replay are made here, so they cannot differ. For any thread. */
  public static Reply decode(byte[] stored) {
    RowReader in = new RowReader(stored);
    long position = in.unsigned();
    int kind = in.unsignedInt();
    boolean isExtended = (kind & EXTENDED) != 0;
    Reply.Builder reply = Reply.newBuilder();
    switch (kind & ~EXTENDED) {
      case ADDED ->
          reply.setEnqueued(Enqueued.newBuilder().addAllTasks(in.list(StoredResult::readAdded)));
      case CLAIMED -> reply.setClaims(readClaims(in, isExtended));
      case FINISHED -> {
        Completed.Builder completed = Completed.newBuilder();
        reply.setCompleted(in.flag() ? completed.setNext(readClaims(in, isExtended)) : completed);
      }
      case OTHER -> reply.mergeFrom(in.message(Reply.parser()));
      default -> throw new Invariant.Violation("a remembered result is of an unknown kind");
    }
    return RefusalTexts.explained(reply.setPosition(position).build());
  }

  private static EnqueuedTask readAdded(RowReader in) {
    EnqueuedTask.Builder task = EnqueuedTask.newBuilder().setId(in.text());
    int bits = in.unsignedInt();
    int state = bits >> STATE_SHIFT;
    if (state != 0) { // A result that release 0.1.0 stored has none.
      task.setState(RowReader.present(TaskState.forNumber(state)))
          .setConflict((bits & CONFLICT) != 0);
    }
    return task.setCreated((bits & CREATED) != 0).build();
  }

  private static Claims.Builder readClaims(RowReader in, boolean isExtended) {
    return Claims.newBuilder().addAllTasks(in.list(_ -> readGrant(in, isExtended)));
  }

  private static ClaimedTask readGrant(RowReader in, boolean isExtended) {
    ClaimedTask.Builder claim =
        ClaimedTask.newBuilder()
            .setId(in.text())
            .setQueue(in.text())
            .setPayload(in.bytes())
            .setPriority(in.signed())
            .setAttempt(in.unsignedInt())
            .setToken(in.unsigned())
            .setLeaseMs(in.unsigned());
    String lock = in.optionalText();
    int bits = isExtended ? in.upTo(HAS_ENQUEUED_AT | HAS_TAG) : 0;
    if ((bits & HAS_ENQUEUED_AT) != 0) {
      claim.setEnqueuedAtMs(in.unsigned());
    }
    if ((bits & HAS_TAG) != 0) {
      claim.setTag(in.text());
    }
    return (lock == null ? claim : claim.setLock(lock)).build();
  }
}
