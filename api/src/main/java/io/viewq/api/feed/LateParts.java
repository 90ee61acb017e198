package io.viewq.api.feed;

import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Request;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answers that pages have not waited for, until their readers come back. A group behind a slow
 * link would otherwise be late for every page, and each would fill that link with one more copy.
 *
 * <p>An answer is kept under its request, which has its cursor and its reader's token.
 */
final class LateParts {
  /** A reader that has not come back by then has gone, or gone to another node. */
  private static final long KEEP_MILLIS = 10_000;

  private static final int REQUEST_BYTES = 512;

  /**
   * An answer, or the wait for it.
   *
   * @param part null until it has come
   * @param heldBytes what it has taken from the memory
   */
  record Late(@Nullable EventPage part, long heldBytes, long sinceMillis) {}

  private final SharedBudget memory;
  private final Clock clock;
  private final Map<Request, Late> byRequest = new HashMap<>();

  LateParts(SharedBudget memory, Clock clock) {
    this.memory = memory;
    this.clock = clock;
  }

  /** Takes a request that is unanswered as its page ends. */
  void expect(Request request) {
    if (!byRequest.containsKey(request) && memory.tryTake(REQUEST_BYTES)) {
      byRequest.put(request, new Late(null, REQUEST_BYTES, clock.monotonicMillis()));
    }
  }

  /** Takes any late answer. It is kept if it was expected, has events, and there is room. */
  void arrive(Request request, EventPage part) {
    Late expected = byRequest.get(request);
    if (expected == null || expected.part() != null) {
      return;
    }
    memory.giveBack(expected.heldBytes());
    long bytes = REQUEST_BYTES + Gathered.heapBytesOf(part);
    if (part.getEncodedEventsCount() > 0 && memory.tryTake(bytes)) {
      byRequest.put(request, new Late(part, bytes, clock.monotonicMillis()));
    } else {
      byRequest.remove(request);
    }
  }

  /** Returns what is known of the request. An answer is handed over, with its memory. */
  @Nullable Late take(Request request) {
    Late late = byRequest.get(request);
    return late != null && late.part() != null ? byRequest.remove(request) : late;
  }

  void dropOld() {
    byRequest.values().removeIf(this::dropIfOld);
  }

  private boolean dropIfOld(Late late) {
    boolean isOld = clock.monotonicMillis() - late.sinceMillis() >= KEEP_MILLIS;
    if (isOld) {
      memory.giveBack(late.heldBytes());
    }
    return isOld;
  }
}
