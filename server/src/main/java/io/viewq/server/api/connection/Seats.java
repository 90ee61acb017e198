package io.viewq.server.api.connection;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a node's client connections, and tells its operator when no more fit. For any thread. */
final class Seats {
  private static final Logger LOG = LoggerFactory.getLogger(Seats.class);
  private static final long WARNING_GAP_NANOS = SECONDS.toNanos(30);

  private final int limit;
  private final Allowance taken;
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  Seats(int limit) {
    this.limit = limit;
    this.taken = new Allowance(limit);
  }

  /** Returns whether there was a seat. It must be given back in either case. */
  boolean take() {
    boolean wasFree = taken.take(1);
    if (!wasFree) {
      warn();
    }
    return wasFree;
  }

  void giveBack() {
    taken.giveBack(1);
  }

  long used() {
    return taken.used();
  }

  private void warn() {
    long nowNanos = System.nanoTime();
    long dueNanos = nextWarningNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextWarningNanos.compareAndSet(dueNanos, nowNanos + WARNING_GAP_NANOS)) {
      LOG.warn(
          "turning clients away: all {} connections are in use; raise the limit on open files"
              + " (ulimit -Hn), or add nodes",
          limit);
    }
  }
}
