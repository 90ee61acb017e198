package io.viewq.client;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;

/**
 * A call that failed for good. Refusals that ask for a retry never surface. Only after an {@link
 * OutcomeUnknownException} may the operation have been applied. The subclasses are the failures
 * that a correct program must expect; the rest, such as {@code INVALID_REQUEST}, are told apart by
 * {@link #code}.
 */
public class ViewqException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Reply reply;

  ViewqException(Reply reply) {
    super(reply.getFailure().getMessage());
    this.reply = reply;
  }

  static ViewqException of(Reply reply) {
    switch (reply.getFailure().getCode()) {
      case TASK_NOT_FOUND:
      case STALE_TOKEN:
      case TASK_UNAVAILABLE:
        return new TaskException(reply);
      case SESSION_SUPERSEDED:
      case SESSION_EXPIRED:
        return new SessionEndedException(reply);
      case UNAUTHENTICATED:
      case FORBIDDEN:
        return new AccessException(reply);
      case EVENTS_EXPIRED:
        return new EventsExpiredException(reply);
      default:
        return new ViewqException(reply);
    }
  }

  public final ErrorCode code() {
    return reply.getFailure().getCode();
  }

  /** Returns the whole reply, which the client made up itself if no node answered. */
  public final Reply reply() {
    return reply;
  }
}
