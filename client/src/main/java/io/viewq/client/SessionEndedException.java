package io.viewq.client;

import io.viewq.protocol.wire.Reply;

/**
 * The session was superseded or has expired. The operation was not applied, and never will be. The
 * client never moves an operation to another session: open one, and go on from what {@link
 * Session#held} says.
 */
public final class SessionEndedException extends ViewqException {
  private static final long serialVersionUID = 1;

  SessionEndedException(Reply reply) {
    super(reply);
  }
}
