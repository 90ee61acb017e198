package io.viewq.state.sessions;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the deduplication table says of an operation ID. */
public sealed interface OperationVerdict
    permits OperationVerdict.Undecided,
        RunningOperation,
        OperationVerdict.Done,
        OperationVerdict.Barred {
  /** The operation may be applied. The session is valid until the table's next check or open. */
  record Undecided(Session session) implements OperationVerdict {}

  /**
   * The operation was applied. Only the sender of a retry needs its result, so that is fetched on
   * demand, and before the table next changes.
   */
  record Done(long fingerprint, Supplier<ByteString> result) implements OperationVerdict {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Done done
          && fingerprint == done.fingerprint
          && result.get().equals(done.result.get());
    }

    @Override
    public int hashCode() {
      return Long.hashCode(fingerprint);
    }
  }

  /** The operation has no result to give, and may never be applied. */
  enum Barred implements OperationVerdict {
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
