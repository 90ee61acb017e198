package io.viewq.dispatch;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What dispatchers multicast. Its format is a version byte, a kind byte, the tag, the fingerprint
 * and the encoded request.
 *
 * @param tag rises with each message of one process, which alone uses it, to find who is waiting
 */
record LogMessage(Kind kind, long tag, long fingerprint, Request request) {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 2 + 2 * Long.BYTES;

  enum Kind {
    /** A write, a {@code resolve} or the opening of a session. */
    REQUEST(1),
    /** A claim that has time left to wait: if it finds no task, it stays undecided. */
    PROBE(2),
    /** Ends the delays and leases that are due. It has no request. */
    TIMER(3);

    private static final Kind[] ALL = values();

    private final byte code;

    Kind(int code) {
      this.code = (byte) code;
    }

    private static @Nullable Kind of(byte code) {
      for (Kind kind : ALL) {
        if (kind.code == code) {
          return kind;
        }
      }
      return null;
    }
  }

  static LogMessage timer(long tag) {
    return new LogMessage(Kind.TIMER, tag, 0, Request.getDefaultInstance());
  }

  byte[] encode() {
    int requestBytes = request.getSerializedSize();
    byte[] bytes = new byte[HEADER_BYTES + requestBytes];
    ByteBuffer.wrap(bytes).put(VERSION).put(kind.code).putLong(tag).putLong(fingerprint);
    try {
      request.writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, requestBytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  static boolean isInKnownFormat(ByteBuffer message) {
    return message.hasRemaining() && message.get(message.position()) == VERSION;
  }

  /**
   * Reads a message, and leaves the buffer as it is. A malformed one gives null, on every replica
   * alike. One in another format must stop the replica, since others may be able to read it.
   */
  static @Nullable LogMessage decode(ByteBuffer message) {
    ByteBuffer in = message.slice();
    byte version = in.get();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "a log message has format version %d, and this program reads only version %d"
              .formatted(version, VERSION));
    }
    Kind kind = message.remaining() < HEADER_BYTES ? null : Kind.of(in.get());
    if (kind == null) {
      return null;
    }
    try {
      LogMessage decoded = new LogMessage(kind, in.getLong(), in.getLong(), Request.parseFrom(in));
      return kind == Kind.TIMER || isOrdered(decoded.request) ? decoded : null;
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  private static boolean isOrdered(Request request) {
    return request.getWrite().getCommandCase() != Write.CommandCase.COMMAND_NOT_SET
        || request.hasResolve()
        || request.hasOpenSession();
  }
}
