package io.viewq.api.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.viewq.group.Clock;
import io.viewq.loop.Pauses;
import java.util.Collection;

/**
 * Tells the loops of each pause of the process, and when they have been given all the connections
 * that the kernel took in meanwhile. It runs on the thread that accepts.
 */
final class PauseNotices {
  private static final long TICK_MILLIS = 50;

  private final EventExecutor thread;
  private final ConnectionSlots seats;
  private final Collection<Loop> loops;
  private final Clock clock;
  private long tickMillis;

  PauseNotices(EventExecutor thread, ConnectionSlots seats, Collection<Loop> loops, Clock clock) {
    this.thread = thread;
    this.seats = seats;
    this.loops = loops;
    this.clock = clock;
    this.tickMillis = clock.monotonicMillis();
  }

  void start() {
    var _ = thread.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, MILLISECONDS);
  }

  private void tick() {
    long lastMillis = tickMillis;
    tickMillis = clock.monotonicMillis();
    if (tickMillis - lastMillis > Pauses.LONGEST_STEP_MILLIS) {
      loops.forEach(loop -> loop.unread().addPause(lastMillis));
      seats.onceAllAreAccepted(thread, () -> loops.forEach(Loop::endPauseOnceRead));
    }
  }
}
