package io.viewq.api.binary;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.viewq.api.connection.BulkyRequests;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.InvalidRequestException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decodes the frames that clients send. */
final class Frames {
  /** The largest command, and room for the zone and the operation ID around it. */
  static final int MAX_BYTES = Limits.REQUEST_BYTES + (1 << 10);

  /** A tag and the longest varint: as much of a frame as {@link #idOf} looks at. */
  static final int ID_BYTES = 11;

  /** Enough of a frame for {@link #envelopeOf}, with the longest names. */
  static final int ENVELOPE_BYTES = 1 << 10;

  /** Well above what a task of the largest enqueue can have, beside its {@code after}. */
  private static final int FIELDS_PER_TASK = 16;

  private static final int MAX_OBJECT_BYTES =
      Limits.TASKS_PER_REQUEST
          * (FIELDS_PER_TASK * Requests.PART_BYTES
              + Limits.AWAITED_TASKS * Requests.AWAITED_ID_BYTES);

  private static final int SMALLEST_FIELD_BYTES = 2;

  /** As many as a write has besides its session and its command. */
  private static final int NUMBERS_IN_A_ROW = 4;

  /** The messages of a request, as far as they contain others. */
  private enum Nesting {
    REQUEST,
    WRITE,
    ENQUEUE,
    NEW_TASK,
    COMPLETE,
    /** A {@code cancel}, {@code update} or {@code release}. */
    CHANGE,
    FLAT;

    /** Returns what a length-delimited field holds, or null if it is text. */
    @Nullable Nesting inside(int field) {
      return switch (this) {
        case REQUEST ->
            switch (field) {
              case Request.ZONE_FIELD_NUMBER, Request.ACTING_AS_FIELD_NUMBER -> null;
              case Request.WRITE_FIELD_NUMBER -> WRITE;
              default -> FLAT;
            };
        case WRITE ->
            switch (field) {
              case Write.SESSION_FIELD_NUMBER -> null;
              case Write.ENQUEUE_FIELD_NUMBER -> ENQUEUE;
              case Write.COMPLETE_FIELD_NUMBER -> COMPLETE;
              case Write.CANCEL_FIELD_NUMBER,
                  Write.UPDATE_FIELD_NUMBER,
                  Write.RELEASE_FIELD_NUMBER ->
                  CHANGE;
              default -> FLAT;
            };
        case ENQUEUE -> field == Enqueue.TASKS_FIELD_NUMBER ? NEW_TASK : null;
        case COMPLETE ->
            field == Complete.NEXT_FIELD_NUMBER || field == Complete.TASKS_FIELD_NUMBER
                ? FLAT
                : null;
        case CHANGE -> field == Cancel.WHERE_FIELD_NUMBER ? FLAT : null;
        case NEW_TASK, FLAT -> null;
      };
    }
  }

  private Frames() {}

  static Request decode(byte[] frame) throws InvalidRequestException {
    try {
      // Two bytes make an object, so one frame could otherwise fill hundreds of megabytes.
      if (frame.length > MAX_OBJECT_BYTES / Requests.PART_BYTES * SMALLEST_FIELD_BYTES
          && objectBytes(CodedInputStream.newInstance(frame), Nesting.REQUEST) > MAX_OBJECT_BYTES) {
        throw invalid("The request has more tasks, queues or fields than any may have. Split it.");
      }
      return Request.parseFrom(frame);
    } catch (IOException e) {
      throw invalid("The frame is not a Request of viewq.proto: " + e.getMessage());
    }
  }

  /** Whether one of the whole frames in the buffer abandons that request. It consumes none. */
  static boolean abandon(ByteBuf frames, Request request) {
    ByteBuf rest = frames.duplicate();
    try {
      while (rest.readableBytes() >= Integer.BYTES) {
        long length = rest.readUnsignedInt();
        if (length > rest.readableBytes()) {
          break;
        }
        Request later = decode(ByteBufUtil.getBytes(rest.readSlice((int) length)));
        if (later.hasAbandon() && later.getAbandon().getId() == request.getId()) {
          return true;
        }
      }
    } catch (InvalidRequestException _) {
      // That frame is refused in its turn.
    }
    return false;
  }

  /** Returns the id of a frame that cannot be decoded, if it is the first field; otherwise 0. */
  static long idOf(byte[] frame) {
    CodedInputStream in = CodedInputStream.newInstance(frame);
    try {
      int tag = in.readTag();
      return WireFormat.getTagFieldNumber(tag) == Request.ID_FIELD_NUMBER
              && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT
          ? in.readUInt64()
          : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  /**
   * Reads the start of a frame, whose fields must be in the order of their numbers to be found.
   * Unless it finds another command, the frame may be a holder's.
   */
  static BulkyRequests.Envelope envelopeOf(byte[] frame) {
    CodedInputStream in = CodedInputStream.newInstance(frame);
    String zone = "";
    String session = "";
    int command = 0;
    try {
      if (nextDelimited(in) == Request.ZONE_FIELD_NUMBER) {
        zone = in.readString();
        if (nextDelimited(in) == Request.WRITE_FIELD_NUMBER) {
          var _ = in.readRawVarint32(); // Its length, which may reach beyond what has arrived.
          if (nextDelimited(in) == Write.SESSION_FIELD_NUMBER) {
            session = in.readString();
            command = nextDelimited(in);
          }
        }
      }
    } catch (IOException _) {
      // Decoding will say what is wrong with it.
    }
    boolean isHolders =
        switch (command) {
          case 0,
              Write.COMPLETE_FIELD_NUMBER,
              Write.REQUEUE_FIELD_NUMBER,
              Write.EXTEND_FIELD_NUMBER ->
              true;
          default -> false;
        };
    return new BulkyRequests.Envelope(zone, session, isHolders);
  }

  /** Skips a few numbers, and returns the number of the length-delimited field after them, or 0. */
  private static int nextDelimited(CodedInputStream in) throws IOException {
    int tag = in.readTag();
    for (int i = 0; i < NUMBERS_IN_A_ROW && hasType(tag, WireFormat.WIRETYPE_VARINT); i++) {
      in.skipField(tag);
      tag = in.readTag();
    }
    return hasType(tag, WireFormat.WIRETYPE_LENGTH_DELIMITED)
        ? WireFormat.getTagFieldNumber(tag)
        : 0;
  }

  private static boolean hasType(int tag, int wireType) {
    return tag != 0 && WireFormat.getTagWireType(tag) == wireType;
  }

  /** Returns at least what {@link Requests#decodedBytes} would add to the frame's size. */
  private static int objectBytes(CodedInputStream in, Nesting nesting) throws IOException {
    int bytes = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int type = WireFormat.getTagWireType(tag);
      int field = WireFormat.getTagFieldNumber(tag);
      Nesting inner = nesting.inside(field);
      boolean isAwaitedId = nesting == Nesting.NEW_TASK && field == NewTask.AFTER_FIELD_NUMBER;
      bytes += isAwaitedId ? Requests.AWAITED_ID_BYTES : Requests.PART_BYTES;
      if (type == WireFormat.WIRETYPE_START_GROUP) {
        throw new IOException("it has a group, and the schema has none.");
      } else if (type == WireFormat.WIRETYPE_LENGTH_DELIMITED && inner != null) {
        int outerLimit = in.pushLimit(in.readRawVarint32());
        bytes += objectBytes(in, inner);
        in.popLimit(outerLimit);
      } else {
        in.skipField(tag);
      }
      if (bytes > MAX_OBJECT_BYTES) {
        break;
      }
    }
    return bytes;
  }
}
