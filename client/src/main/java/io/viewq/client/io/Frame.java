package io.viewq.client.io;

import static com.google.protobuf.CodedOutputStream.computeMessageSize;
import static com.google.protobuf.CodedOutputStream.computeStringSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32Size;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * An encoded request. Encoding is half of the work of sending one, so its caller's thread does
 * that, and the I/O thread only puts an id in front.
 */
public final class Frame {
  private final Request request;
  private final byte[] fields;
  private final long id;

  /** Encodes a request, which must leave its own id unset. */
  public Frame(Request request) {
    this(request, request.toByteArray(), 0);
  }

  private Frame(Request request, byte[] fields, long id) {
    this.request = request;
    this.fields = fields;
    this.id = id;
  }

  /**
   * Encodes a request that has only a zone and a write, which has only its operation ID, a wait and
   * a command. Protobuf would visit each of the forty fields that those two messages may have,
   * twice, which takes three times as long. It still encodes the command.
   */
  public static Frame ofPlainWrite(Request request) {
    Write write = request.getWrite();
    MessageLite command = commandOf(write);
    int field = write.getCommandCase().getNumber();
    int waitMillis = write.getWaitMs();
    int writeBytes =
        computeStringSize(Write.SESSION_FIELD_NUMBER, write.getSession())
            + computeUInt64Size(Write.SEQ_FIELD_NUMBER, write.getSeq())
            + (waitMillis == 0 ? 0 : computeUInt32Size(Write.WAIT_MS_FIELD_NUMBER, waitMillis))
            + computeMessageSize(field, command);
    byte[] fields =
        new byte
            [computeStringSize(Request.ZONE_FIELD_NUMBER, request.getZone())
                + computeUInt32Size(Request.WRITE_FIELD_NUMBER, writeBytes)
                + writeBytes];
    CodedOutputStream out = CodedOutputStream.newInstance(fields);
    try {
      out.writeString(Request.ZONE_FIELD_NUMBER, request.getZone());
      out.writeTag(Request.WRITE_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(writeBytes);
      out.writeString(Write.SESSION_FIELD_NUMBER, write.getSession());
      out.writeUInt64(Write.SEQ_FIELD_NUMBER, write.getSeq());
      if (waitMillis != 0) {
        out.writeUInt32(Write.WAIT_MS_FIELD_NUMBER, waitMillis);
      }
      out.writeMessage(field, command);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Frame(request, fields, 0);
  }

  private static MessageLite commandOf(Write write) {
    switch (write.getCommandCase()) {
      case ENQUEUE:
        return write.getEnqueue();
      case CLAIM:
        return write.getClaim();
      case CLAIM_TASK:
        return write.getClaimTask();
      case COMPLETE:
        return write.getComplete();
      case REQUEUE:
        return write.getRequeue();
      case EXTEND:
        return write.getExtend();
      case CANCEL:
        return write.getCancel();
      case RELEASE:
        return write.getRelease();
      case UPDATE:
        return write.getUpdate();
      case CONFIGURE:
        return write.getConfigure();
      default:
        throw new IllegalArgumentException("the write has no command");
    }
  }

  public Frame withId(long id) {
    return new Frame(request, fields, id);
  }

  public long id() {
    return id;
  }

  /** Returns the request, without the id. */
  public Request request() {
    return request;
  }

  /**
   * Whether the encoding has all of the request. Protobuf writes a question mark for half of a
   * surrogate pair, so two different names would become one.
   */
  public boolean isFaithful() {
    for (byte each : fields) {
      if (each == '?') {
        return decodesToRequest();
      }
    }
    return true;
  }

  private boolean decodesToRequest() {
    try {
      return Request.parseFrom(fields).equals(request);
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }

  /** Returns the size of the request without its id. */
  public int requestBytes() {
    return fields.length;
  }

  public int size() {
    return Integer.BYTES + messageSize();
  }

  void writeTo(CodedOutputStream out) throws IOException {
    // Lengths are big-endian, unlike protobuf's own integers.
    out.writeFixed32NoTag(Integer.reverseBytes(messageSize()));
    out.writeUInt64(Request.ID_FIELD_NUMBER, id);
    out.writeRawBytes(fields);
  }

  private int messageSize() {
    return computeUInt64Size(Request.ID_FIELD_NUMBER, id) + fields.length;
  }
}
