package io.viewq.lab.audit.model;

import io.viewq.lab.history.Text;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;

/**
 * A request that took effect, or a read, with its one answer.
 *
 * @param sentNanos when the first copy that could have taken effect was sent
 * @param receivedNanos when the answer was first heard
 */
public record Step(Request request, Reply reply, long sentNanos, long receivedNanos) {
  public long position() {
    return reply.getPosition();
  }

  public boolean isWrite() {
    return request.hasWrite() || (request.hasOpenSession() && !reply.getReplayed());
  }

  @Override
  public String toString() {
    return "%s sent at %s got %s at %s"
        .formatted(
            Text.of(request), Text.time(sentNanos), Text.of(reply), Text.time(receivedNanos));
  }
}
