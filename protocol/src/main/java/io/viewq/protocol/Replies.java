package io.viewq.protocol;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;

/** Builds and classifies failed replies. */
public final class Replies {
  private Replies() {}

  /** Returns a failure whose message names the cause and what to do. */
  public static Reply failure(ErrorCode code, String message) {
    return Reply.newBuilder()
        .setFailure(Failure.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  /** Returns a failure that asks for the same request again after a pause. */
  public static Reply retryAfter(int millis, ErrorCode code, String message) {
    return Reply.newBuilder()
        .setFailure(Failure.newBuilder().setCode(code).setMessage(message).setRetryAfterMs(millis))
        .build();
  }

  /** Returns that failure, with the cause by which programs know it. */
  public static Reply because(FailureCause cause, Reply failure) {
    return failure.toBuilder().setFailure(failure.getFailure().toBuilder().setCause(cause)).build();
  }

  /** Whether the code leaves the operation undecided, so that its ID should be sent again. */
  public static boolean asksForRetry(ErrorCode code) {
    switch (code) {
      case OVERLOADED:
      case NO_QUORUM:
      case DISK_FULL:
      case OUTCOME_UNKNOWN:
      case OUT_OF_ORDER:
        return true;
      default:
        return false;
    }
  }
}
