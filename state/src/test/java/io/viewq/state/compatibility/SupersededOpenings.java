package io.viewq.state.compatibility;

import static java.util.Objects.requireNonNull;

import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.state.LogReader;
import io.viewq.state.Ordered;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Release 0.4.0 listed a successor's tasks when a superseded session's opening was repeated, and
 * today's code lists none. Any other opening must list the same tasks in both.
 */
final class SupersededOpenings {
  private final Map<List<String>, String> latestSessions = new HashMap<>();

  /** Takes each of the release's replies in order, and returns what today's code must say. */
  Reply corrected(byte[] message, Reply former) {
    if (!former.hasSessionOpened()) {
      return former;
    }
    var opening =
        (Ordered.AboutSession) requireNonNull(new LogReader().read(ByteBuffer.wrap(message)));
    SessionOpened opened = former.getSessionOpened();
    String session = opened.getSession();
    List<String> worker = List.of(opening.request().getZone(), opened.getWorker());
    if (!former.getReplayed()) {
      latestSessions.put(worker, session);
    }
    return opened.getWorker().isEmpty() || session.equals(latestSessions.get(worker))
        ? former
        : former.toBuilder()
            .setSessionOpened(opened.toBuilder().clearHeld().clearHeldTruncated())
            .build();
  }
}
