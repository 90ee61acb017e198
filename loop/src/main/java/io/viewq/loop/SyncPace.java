package io.viewq.loop;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Holds a busy node's log to four syncs in each {@link ReadInterval}. A quick disk would otherwise
 * sync for each peer's share of a round, and a sync costs the same CPU however little it carries.
 * It is for the ordering thread.
 */
public final class SyncPace {
  private static final int SYNCS_PER_INTERVAL = 4;

  private final LongSupplier intervalNanos;
  private final LongSupplier nowNanos;
  private final LongConsumer askAgainWithin;
  private long nextNanos;

  /** {@code askAgainWithin} gets the nanoseconds for which a sync has been put off. */
  public SyncPace(LongSupplier intervalNanos, LongSupplier nowNanos, LongConsumer askAgainWithin) {
    this.intervalNanos = intervalNanos;
    this.nowNanos = nowNanos;
    this.askAgainWithin = askAgainWithin;
    this.nextNanos = nowNanos.getAsLong();
  }

  /** Returns whether a sync may begin now, and if so takes it to begin. */
  public boolean tryBegin() {
    long now = nowNanos.getAsLong();
    if (nextNanos - now > 0) {
      askAgainWithin.accept(nextNanos - now);
      return false;
    }
    nextNanos = now + intervalNanos.getAsLong() / SYNCS_PER_INTERVAL;
    return true;
  }
}
