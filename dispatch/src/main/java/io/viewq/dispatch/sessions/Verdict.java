package io.viewq.dispatch.sessions;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.protocol.wire.Reply;
import java.io.UncheckedIOException;

/** What the deduplication table says of an operation ID. */
public sealed interface Verdict {
  /** The operation may be applied. The session is valid until the table's next check or open. */
  record Undecided(Session session) implements Verdict {}

  /** The operation was applied. Its reply stays encoded, as only the sender of a retry needs it. */
  record Done(long fingerprint, ByteString encodedReply) implements Verdict {
    public Reply reply() {
      try {
        return Reply.parseFrom(encodedReply);
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException("a remembered result is damaged", e);
      }
    }
  }

  /** The operation has no result to give, and may never be applied. */
  enum Barred implements Verdict {
    /** The session is unknown, another zone's, or has been idle for too long. */
    SESSION_EXPIRED,
    /** A {@code resolve} came first. */
    ABORTED,
    /** Its SEQ is at or below the floor: the highest whose result has been forgotten. */
    OPERATION_EXPIRED,
    /** The worker has opened a newer session. */
    SUPERSEDED
  }
}
