package io.viewq.lab.check;

import java.util.ArrayList;
import java.util.List;

/**
 * The present and the latest holds on one lock with a capacity. Answers overtake each other, so a
 * claim is judged again as each hold that may have overlapped it becomes known.
 */
final class AisleHolds {
  /** An ended hold matters only to a claim whose answer was overtaken by that of its end. */
  private static final int ENDED_KEPT = 16;

  private static final long NEVER = Long.MAX_VALUE;
  private static final long NOT_YET_KNOWN = 0;

  private static final class Span {
    final long token;
    final long from;
    long until = NEVER;

    Span(long token, long from) {
      this.token = token;
      this.from = from;
    }

    boolean covers(long position) {
      return from <= position && position < until;
    }

    boolean hasEnded() {
      return until != NEVER && until != NOT_YET_KNOWN;
    }
  }

  private final int capacity;
  private final List<Span> spans = new ArrayList<>();
  private int ended;

  AisleHolds(int capacity) {
    this.capacity = capacity;
  }

  /** Like {@link #releasedAt}, returns false if that shows the capacity to have been passed. */
  synchronized boolean claimedAt(long token, long position) {
    spans.add(new Span(token, position));
    return hasRoomThroughout(spans.getLast());
  }

  synchronized void releaseSent(long token) {
    heldWith(token).until = NOT_YET_KNOWN;
  }

  synchronized boolean releasedAt(long token, long position) {
    Span span = heldWith(token);
    span.until = position;
    boolean hasRoom = hasRoomThroughout(span);
    if (++ended > ENDED_KEPT) {
      ended--;
      spans.remove(spans.stream().filter(Span::hasEnded).findFirst().orElseThrow());
    }
    return hasRoom;
  }

  /** The number of holders rises only at a claim. */
  private boolean hasRoomThroughout(Span span) {
    for (Span claim : spans) {
      if (span.covers(claim.from)
          && spans.stream().filter(it -> it.covers(claim.from)).count() > capacity) {
        return false;
      }
    }
    return true;
  }

  private Span heldWith(long token) {
    return spans.stream().filter(it -> it.token == token).findFirst().orElseThrow();
  }
}
