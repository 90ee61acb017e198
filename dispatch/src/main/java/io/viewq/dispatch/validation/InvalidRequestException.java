package io.viewq.dispatch.validation;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;

/** A request that is malformed or past a limit. It has no stack trace, so refusing is cheap. */
public final class InvalidRequestException extends Exception {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public InvalidRequestException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public Reply reply() {
    return Replies.failure(code, String.valueOf(getMessage()));
  }
}
