package io.viewq.client;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;

/** The deadline passed, the thread was interrupted or the client was closed before an answer. */
public class NoAnswerException extends ViewqException {
  private static final long serialVersionUID = 1;

  NoAnswerException(String message) {
    super(Replies.failure(ErrorCode.OUTCOME_UNKNOWN, message));
  }
}
