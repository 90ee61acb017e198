package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;

/** One timer for many deadlines: it rings at the earliest, but never twice in quick succession. */
final class Alarm {
  private static final long MIN_GAP_MILLIS = 10;

  private final EventLoop loop;
  private final Runnable action;
  private long dueAt = EventLoop.NEVER;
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

  private void set(long time) {
    if (time < dueAt) {
      dueAt = time;
      loop.schedule(time, this::ringIfDue);
    }
  }

  private void ringIfDue() {
    if (dueAt <= loop.polledAt()) {
      dueAt = EventLoop.NEVER;
      quietUntil = loop.polledAt() + MIN_GAP_MILLIS;
      action.run();
    }
  }
}
