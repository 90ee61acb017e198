package io.viewq.client;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;

/**
 * The deadline passed, the thread was interrupted or the client was closed before an answer. A call
 * that could have changed something fails with the subclass, {@link OutcomeUnknownException}.
 */
public class NoAnswerException extends ViewqException {
  private static final long serialVersionUID = 1;

  NoAnswerException(ErrorCode code, String message) {
    super(Replies.failure(code, message));
  }
}
