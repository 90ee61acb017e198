package io.viewq.lab.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The timeouts of the devices on one thread, and for that thread only.
 *
 * <p>They count ticks, of which a busy thread gets one in each pass. By the clock, a thread with
 * thousands of handshakes to make would time all its devices out before it had read their answers,
 * and so for ever. Real devices do not wait for each other's processors.
 */
final class Deadlines {
  private static final Duration TICK = Duration.ofMillis(50);

  private final Map<Runnable, Long> dueTicks = new HashMap<>();
  private long ticks;

  Deadlines(EventLoop thread) {
    var _ = thread.scheduleWithFixedDelay(this::tick, 0, TICK.toMillis(), MILLISECONDS);
  }

  void set(Runnable expiry, Duration patience) {
    dueTicks.put(expiry, ticks + patience.dividedBy(TICK));
  }

  void clear(Runnable expiry) {
    dueTicks.remove(expiry);
  }

  private void tick() {
    ticks++;
    List<Runnable> expired =
        dueTicks.entrySet().stream()
            .filter(due -> due.getValue() < ticks)
            .map(Map.Entry::getKey)
            .toList();
    for (Runnable expiry : expired) {
      // An earlier one may have cleared it, or set it anew.
      if (dueTicks.getOrDefault(expiry, ticks) < ticks) {
        clear(expiry);
        expiry.run();
      }
    }
  }
}
