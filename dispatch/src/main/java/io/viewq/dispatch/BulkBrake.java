package io.viewq.dispatch;

import io.viewq.dispatch.store.Store;
import io.viewq.group.Clock;
import io.viewq.protocol.wire.Reply;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Slows bulk loads while the store {@linkplain Store#isBehind is behind}, by answering their
 * batches late. The tasks can be claimed at once, and no other request waits.
 *
 * <p>Refusing batches would fail a load whenever a compaction outlasts its client's patience, and
 * the store's own brake stops the thread that also serves claims. A late answer slows a loader that
 * waits for it. One that does not wait runs into {@link Admission}, where these calls still count.
 */
final class BulkBrake {
  /** Less work than this is a device's, or is little for the store. */
  private static final int LEAST_WORK = 32;

  /** A call waits a millisecond for each unit of its work, up to this. */
  private static final long LONGEST_MILLIS = 1_000;

  private record Held(Call call, Reply reply, long dueMillis) {}

  private final Store store;
  private final Clock clock;
  private final Queue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::dueMillis));

  BulkBrake(Store store, Clock clock) {
    this.store = store;
    this.clock = clock;
  }

  /** Ends the call with the reply, now or later. */
  void finish(Call call, Reply reply) {
    if (reply.hasEnqueued() && call.work() >= LEAST_WORK && store.isBehind()) {
      long dueMillis = clock.monotonicMillis() + Math.min(call.work(), LONGEST_MILLIS);
      held.add(new Held(call, reply, Math.min(dueMillis, call.deadlineMillis())));
    } else {
      call.finish(reply);
    }
  }

  void releaseDueBy(long millis) {
    while (!held.isEmpty() && held.element().dueMillis() <= millis) {
      Held first = held.remove();
      first.call().finish(first.reply());
    }
  }
}
