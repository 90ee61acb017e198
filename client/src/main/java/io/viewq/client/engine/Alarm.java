package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import org.jspecify.annotations.Nullable;

/** One timer for many deadlines: it rings at the earliest, but never twice in quick succession. */
final class Alarm {
  private static final long MIN_GAP_MILLIS = 10;

  private final EventLoop loop;
  private final Runnable action;
  private long dueAt = EventLoop.NEVER;
  private EventLoop.@Nullable Timer timer;
  private long quietUntil;

  Alarm(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.action = action;
  }

  void ringBy(long time) {
    set(Math.max(time, quietUntil));
  }

  void ringNow() {
    set(loop.polledAt());
  }

  void cancel() {
    if (timer != null) {
      loop.cancel(timer);
      timer = null;
    }
    dueAt = EventLoop.NEVER;
  }

  private void set(long time) {
    if (time < dueAt) {
      cancel();
      dueAt = time;
      timer = loop.schedule(time, this::ring);
    }
  }

  private void ring() {
    timer = null;
    dueAt = EventLoop.NEVER;
    quietUntil = loop.polledAt() + MIN_GAP_MILLIS;
    action.run();
  }
}
