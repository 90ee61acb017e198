package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.viewq.protocol.WireWriter;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.RowReader;
import org.jspecify.annotations.Nullable;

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
  static final int HAS_LOCKS = 1 << 2;

  private final byte[] stored;
  private final RowReader in;
  private final WireWriter out;

  private StoredResult(byte[] stored, WireWriter out) {
    this.stored = stored;
    this.in = new RowReader(stored);
    this.out = out;
  }

  public static Reply decode(ByteString stored) {
    return decode(stored.toByteArray());
  }

  /** Returns the reply as objects, and a refusal with its words. For any thread. */
  public static Reply decode(byte[] stored) {
    WireWriter out = new WireWriter(stored.length + stored.length / 2);
    writeReply(stored, out);
    try {
      return RefusalTexts.explained(Reply.parser().parseFrom(out.array(), 0, out.size()));
    } catch (InvalidProtocolBufferException e) {
      throw RowReader.malformed(e.toString());
    }
  }

  /**
   * Whether it may be a refusal, which is stored without its words and must be {@link #decode}d.
   */
  public static boolean mayBeRefusal(byte[] stored) {
    RowReader in = new RowReader(stored);
    var _ = in.unsigned();
    // Protobuf writes fields in the order of their numbers.
    return in.unsigned() == OTHER
        && in.unsigned() > 1
        && WireFormat.getTagFieldNumber(in.unsignedInt()) <= Reply.FAILURE_FIELD_NUMBER;
  }

  /**
   * Appends the fields of its {@code Reply}. The first answer and every replay are made here, so
   * they cannot differ.
   */
  public static void writeReply(byte[] stored, WireWriter out) {
    new StoredResult(stored, out).reply();
  }

  /** How many tasks a result has claimed, and the queue of the first. */
  public record Claimed(int tasks, String firstQueue) {}

  /** Returns null if it has claimed none. */
  public static @Nullable Claimed claimedIn(byte[] stored) {
    RowReader in = new RowReader(stored);
    var _ = in.unsigned();
    int kind = in.unsignedInt() & ~EXTENDED;
    int tasks = kind == CLAIMED || (kind == FINISHED && in.flag()) ? in.unsignedInt() : 0;
    return tasks > 0 && in.skipText() ? new Claimed(tasks, in.text()) : null;
  }

  private void reply() {
    long position = in.unsigned();
    int kind = in.unsignedInt();
    boolean isExtended = (kind & EXTENDED) != 0;
    switch (kind & ~EXTENDED) {
      case ADDED -> enqueued();
      case CLAIMED -> claims(Reply.CLAIMS_FIELD_NUMBER, isExtended);
      case FINISHED -> {
        int completed = out.begin(Reply.COMPLETED_FIELD_NUMBER);
        if (in.flag()) {
          claims(Completed.NEXT_FIELD_NUMBER, isExtended);
        }
        out.end(completed);
      }
      case OTHER -> {
        int length = in.passText();
        out.encoded(stored, in.offset() - length, length);
      }
      default -> throw RowReader.malformed("a remembered result is of an unknown kind");
    }
    out.numberUnlessZero(Reply.POSITION_FIELD_NUMBER, position);
  }

  private void enqueued() {
    int enqueued = out.begin(Reply.ENQUEUED_FIELD_NUMBER);
    for (int left = in.unsignedInt(); left > 0; left--) {
      int task = out.begin(Enqueued.TASKS_FIELD_NUMBER);
      copy(EnqueuedTask.ID_FIELD_NUMBER);
      int bits = in.unsignedInt();
      out.flagIfSet(EnqueuedTask.CREATED_FIELD_NUMBER, (bits & CREATED) != 0);
      int state = bits >> STATE_SHIFT;
      if (state != 0) { // A result that release 0.1.0 stored has none.
        out.number(
                EnqueuedTask.STATE_FIELD_NUMBER,
                RowReader.present(TaskState.forNumber(state)).getNumber())
            .flagIfSet(EnqueuedTask.CONFLICT_FIELD_NUMBER, (bits & CONFLICT) != 0);
      }
      out.end(task);
    }
    out.end(enqueued);
  }

  private void claims(int field, boolean isExtended) {
    int claims = out.begin(field);
    for (int left = in.unsignedInt(); left > 0; left--) {
      int task = out.begin(Claims.TASKS_FIELD_NUMBER);
      grant(isExtended);
      out.end(task);
    }
    out.end(claims);
  }

  private void grant(boolean isExtended) {
    copy(ClaimedTask.ID_FIELD_NUMBER);
    copy(ClaimedTask.QUEUE_FIELD_NUMBER);
    copy(ClaimedTask.PAYLOAD_FIELD_NUMBER);
    out.numberUnlessZero(
            ClaimedTask.PRIORITY_FIELD_NUMBER, CodedOutputStream.encodeZigZag64(in.signed()))
        .numberUnlessZero(ClaimedTask.ATTEMPT_FIELD_NUMBER, in.unsignedInt())
        .numberUnlessZero(ClaimedTask.TOKEN_FIELD_NUMBER, in.unsigned())
        .numberUnlessZero(ClaimedTask.LEASE_MS_FIELD_NUMBER, in.unsigned());
    copy(ClaimedTask.LOCK_FIELD_NUMBER);
    int bits = isExtended ? in.upTo(HAS_ENQUEUED_AT | HAS_TAG | HAS_LOCKS) : 0;
    if ((bits & HAS_ENQUEUED_AT) != 0) {
      out.number(ClaimedTask.ENQUEUED_AT_MS_FIELD_NUMBER, in.unsigned());
    }
    if ((bits & HAS_TAG) != 0) {
      copy(ClaimedTask.TAG_FIELD_NUMBER);
    }
    for (int left = (bits & HAS_LOCKS) == 0 ? 0 : in.unsignedInt(); left > 0; left--) {
      copy(ClaimedTask.LOCKS_FIELD_NUMBER);
    }
  }

  /** Copies a text, if it is there. */
  private void copy(int field) {
    int length = in.passOptionalText();
    if (length >= 0) {
      out.bytes(field, stored, in.offset() - length, length);
    }
  }
}
