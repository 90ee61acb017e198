package io.viewq.client;

import io.viewq.protocol.wire.Reply;

/**
 * The session was superseded, and the operation will never be applied; or it expired, and it is too
 * late to tell. The client never moves an operation to another session, where it could be applied a
 * second time: open one, and go on from what {@link Session#held} says.
 */
public final class SessionEndedException extends ViewqException {
  private static final long serialVersionUID = 1;

  SessionEndedException(Reply reply) {
    super(reply);
  }
}
