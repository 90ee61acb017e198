package io.viewq.state.validation;

import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Bearer;
import io.viewq.rows.RowWriter;
import io.viewq.state.tasks.Instructions;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.UnusedIdsHint;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A write's message in the log, from its zone on, with gaps for what the client's thread does not
 * know: what the token adds, what the group's level calls for, and what the group sees of the ids.
 */
final class LogDraft {
  enum Gap {
    ACTING_AS,
    BEARER,
    TICKET,
    /** Takes the bits that the task has by itself. */
    TASK_BITS,
    /** Takes the digest. */
    TASK_DIGEST,
    /** Takes an offset and a length. A long text stays in the frame, so that it is held once. */
    FRAME_PART
  }

  private static final Gap[] GAPS = Gap.values();

  /** Its kind, its place in the bytes, and two arguments. */
  private static final int INTS_PER_GAP = 4;

  /** Makes one draft after another. */
  static final class Builder {
    private static final int KEPT_INTS = 16 * INTS_PER_GAP;

    final RowWriter out = new RowWriter();
    private int[] gaps = new int[KEPT_INTS];
    private int gapInts;

    void leave(Gap gap) {
      leave(gap, 0, 0);
    }

    void leave(Gap gap, int argument) {
      leave(gap, argument, 0);
    }

    /** Appends a field as {@link RowWriter#bytes} would, or an empty one if it is absent. */
    void copy(WireMessage message, int field) {
      copy(message.frame(), message.offset(field), message.length(field));
    }

    void copyOptional(WireMessage message, int field) {
      if (message.has(field)) {
        copy(message, field);
      } else {
        out.unsigned(0);
      }
    }

    void copyEntry(WireMessage message, int index) {
      copy(message.frame(), message.entryOffset(index), message.entryLength(index));
    }

    void copy(WireMessage message) {
      copy(message.frame(), message.offset(), message.length());
    }

    /** Appends bytes of the frame without their length. */
    void raw(byte[] frame, int offset, int length) {
      if (length > Requests.PART_BYTES) {
        leave(Gap.FRAME_PART, offset, length);
      } else {
        out.raw(frame, offset, length);
      }
    }

    LogDraft build() {
      return new LogDraft(out.finish(), Arrays.copyOf(gaps, gapInts));
    }

    void clear() {
      out.clear();
      gapInts = 0;
      if (gaps.length > KEPT_INTS) {
        gaps = new int[KEPT_INTS];
      }
    }

    private void copy(byte[] frame, int offset, int length) {
      out.unsigned(length + 1L);
      raw(frame, offset, length);
    }

    @SuppressWarnings("EnumOrdinal") // The number never leaves the draft.
    private void leave(Gap gap, int first, int second) {
      if (gapInts == gaps.length) {
        gaps = Arrays.copyOf(gaps, 2 * gapInts);
      }
      gaps[gapInts++] = gap.ordinal();
      gaps[gapInts++] = out.size();
      gaps[gapInts++] = first;
      gaps[gapInts++] = second;
    }
  }

  static final LogDraft EMPTY = new Builder().build();

  private final byte[] bytes;
  private final int[] gaps;

  private LogDraft(byte[] bytes, int[] gaps) {
    this.bytes = bytes;
    this.gaps = gaps;
  }

  /** Takes the frame that it was made from. */
  void writeTo(
      RowWriter out,
      byte[] frame,
      Requester requester,
      LogVersion version,
      UnusedIdsHint unusedIds) {
    boolean isV8 = version.isAtLeast(LogVersion.V8);
    int written = 0;
    int task = 0;
    for (int i = 0; i < gaps.length; i += INTS_PER_GAP) {
      out.raw(bytes, written, gaps[i + 1] - written);
      written = gaps[i + 1];
      int argument = gaps[i + 2];
      switch (GAPS[gaps[i]]) {
        case ACTING_AS -> requester.writeActingAs(out);
        case BEARER -> write(requester.bearer(), isV8, out);
        case TICKET -> out.unsigned(unusedIds.ticket());
        case TASK_BITS ->
            out.unsigned(
                argument
                    | (unusedIds.unusedLocks().get(task++) ? Instructions.IS_LOCK_UNUSED : 0)
                    | (isV8 ? Instructions.HAS_DIGEST : 0));
        case TASK_DIGEST -> {
          if (isV8) {
            out.fixedInt(argument);
          }
        }
        case FRAME_PART -> out.raw(frame, argument, gaps[i + 3]);
      }
    }
    out.raw(bytes, written, bytes.length - written);
  }

  private static void write(@Nullable Bearer bearer, boolean isV8, RowWriter out) {
    out.flag(bearer != null);
    if (bearer != null) {
      out.fixed(bearer.getToken()).fixed(bearer.getScope());
      if (isV8) {
        out.fixed(bearer.getName()).unsigned(bearer.getIssuedSecond());
      }
    }
  }
}
