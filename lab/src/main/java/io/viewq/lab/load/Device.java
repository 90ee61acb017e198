package io.viewq.lab.load;

import io.viewq.lab.check.Ledger;
import io.viewq.lab.link.Link;
import io.viewq.lab.link.Operation;
import io.viewq.lab.load.Shift.Pace;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A device with one operation in flight at a time. It has no thread: each answer sends the next
 * operation, if one is due.
 */
final class Device {
  private final int number;
  private final Zone zone;
  private final Link link;
  private final Routine routine;
  // Operations due, with the one in flight. Whoever raises it from zero owns the routine.
  private final AtomicLong owed = new AtomicLong();
  private volatile boolean refused;

  Device(int number, Zone zone, Link link, Routine routine) {
    this.number = number;
    this.zone = zone;
    this.link = link;
    this.routine = routine;
  }

  Zone zone() {
    return zone;
  }

  /** Makes an operation due. A busy device sends it later, but its wait counts from now. */
  void due(Shift shift, long dueNanos) {
    if (owed.getAndIncrement() == 0) {
      send(shift, dueNanos);
    }
  }

  /** Uses its connection, and changes nothing. */
  CompletableFuture<?> read() {
    return link.count(zone.queues().getFirst());
  }

  boolean isBusy() {
    return !refused && owed.get() > 0;
  }

  /** Returns how many operations are due behind the one in flight. */
  long arrears() {
    return refused ? 0 : Math.max(0, owed.get() - 1);
  }

  private void send(Shift shift, long dueNanos) {
    Operation operation =
        switch (shift.pace) {
          case SCHEDULED, SATURATING -> routine.next(dueNanos);
          case FINISHING -> routine.nextToFinish();
          case DRAINING -> routine.nextToDrain();
          case OVER -> null;
        };
    if (operation == null) {
      owed.set(0);
      return;
    }
    Ledger ledger = zone.ledger();
    Ledger.Sent sent = ledger.sending(operation);
    long sentNanos = System.nanoTime();
    var _ =
        link.send(operation)
            .thenAccept(
                answer -> {
                  long now = System.nanoTime();
                  routine.answered(operation, answer, ledger.answered(sent, answer));
                  shift.observer.accept(
                      new Exchange(
                          zone.name(), number, operation, answer, dueNanos, sentNanos, now));
                  carryOn(shift, dueNanos, now);
                })
            .exceptionally(
                refusal -> {
                  // It no longer knows what it holds, so it stops for good: owed never reaches 0.
                  ledger.refused(sent, refusal);
                  refused = true;
                  return null;
                });
  }

  private void carryOn(Shift shift, long lastDueNanos, long nowNanos) {
    if (shift.pace != Pace.SCHEDULED) {
      send(shift, nowNanos);
    } else if (owed.decrementAndGet() > 0) {
      send(shift, lastDueNanos + shift.periodNanos);
    }
  }
}
