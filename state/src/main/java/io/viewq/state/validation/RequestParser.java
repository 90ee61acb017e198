package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Has protobuf parse a frame, unless its objects would take more heap than any valid request's. */
public final class RequestParser {
  /** Well above what a task of the largest enqueue can have, beside its lists. */
  private static final int FIELDS_PER_TASK = 16;

  private static final int MAX_OBJECT_BYTES =
      Limits.TASKS_PER_REQUEST
          * (FIELDS_PER_TASK * Requests.PART_BYTES
              + (Limits.AWAITED_TASKS + Limits.LOCKS_PER_TASK) * Requests.AWAITED_ID_BYTES);

  private static final int SMALLEST_FIELD_BYTES = 2;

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

  private RequestParser() {}

  public static Request parse(byte[] frame) throws InvalidRequestException {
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

  /** Returns at least what {@link ValidRequest#decodedBytes} would add to the frame's size. */
  private static int objectBytes(CodedInputStream in, Nesting nesting) throws IOException {
    int bytes = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int type = WireFormat.getTagWireType(tag);
      int field = WireFormat.getTagFieldNumber(tag);
      Nesting inner = nesting.inside(field);
      boolean isListedName =
          nesting == Nesting.NEW_TASK
              && (field == NewTask.AFTER_FIELD_NUMBER || field == NewTask.LOCKS_FIELD_NUMBER);
      bytes += isListedName ? Requests.AWAITED_ID_BYTES : Requests.PART_BYTES;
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
