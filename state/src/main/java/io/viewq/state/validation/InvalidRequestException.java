package io.viewq.state.validation;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;

/** A request that is malformed or past a limit. It has no stack trace, so refusing is cheap. */
public final class InvalidRequestException extends Exception {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final FailureCause failureCause;

  public InvalidRequestException(ErrorCode code, String message) {
    this(code, FailureCause.FAILURE_CAUSE_UNSPECIFIED, message);
  }

  public InvalidRequestException(ErrorCode code, FailureCause failureCause, String message) {
    super(message, null, false, false);
    this.code = code;
    this.failureCause = failureCause;
  }

  /** For a request that is malformed, or past a limit that is not counted in bytes. */
  public static InvalidRequestException invalid(String message) {
    return new InvalidRequestException(ErrorCode.INVALID_REQUEST, message);
  }

  /** For a request that is past a limit in bytes. */
  public static InvalidRequestException tooLarge(String message) {
    return new InvalidRequestException(ErrorCode.TOO_LARGE, message);
  }

  /** Returns the same refusal, saying which part of the request it concerns. */
  public InvalidRequestException within(String part) {
    return new InvalidRequestException(code, failureCause, "In `" + part + "`: " + getMessage());
  }

  public Reply reply() {
    return Replies.because(failureCause, Replies.failure(code, String.valueOf(getMessage())));
  }
}
