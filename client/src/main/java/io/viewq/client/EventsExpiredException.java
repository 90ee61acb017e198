package io.viewq.client;

import io.viewq.protocol.wire.Reply;

/** Events after the cursor have been dropped, or undone by a restore or a recovery. */
public final class EventsExpiredException extends ViewqException {
  private static final long serialVersionUID = 1;

  EventsExpiredException(Reply reply) {
    super(reply);
  }

  /** Returns a cursor that skips only those events. */
  public String next() {
    return reply().getFailure().getNext();
  }
}
