package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import org.jspecify.annotations.Nullable;

/** One timer for many deadlines: it rings at the earliest, but never twice in quick succession. */
final class Alarm {
  private static final long MIN_GAP_MILLIS = 10;

  private final EventLoop loop;
  private final Runnable action;
  private final Runnable ring = this::ring;
  private long dueAt = EventLoop.NEVER;
  private EventLoop.@Nullable Timer timer;
  private long quietUntil;
  private boolean isRinging;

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
      schedule();
    }
  }

  private void ring() {
    timer = null;
    dueAt = EventLoop.NEVER;
    quietUntil = loop.polledAt() + MIN_GAP_MILLIS;
    isRinging = true;
    try {
      action.run();
    } finally {
      isRinging = false;
      schedule();
    }
  }

  /**
   * The action brings the alarm forward for each of thousands of requests, so this waits for it.
   */
  private void schedule() {
    if (!isRinging && dueAt != EventLoop.NEVER) {
      timer = loop.schedule(dueAt, ring);
    }
  }
}
