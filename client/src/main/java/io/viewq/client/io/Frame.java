package io.viewq.client.io;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.protocol.wire.Request;
import java.io.IOException;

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
    return CodedOutputStream.computeUInt64Size(Request.ID_FIELD_NUMBER, id) + fields.length;
  }
}
