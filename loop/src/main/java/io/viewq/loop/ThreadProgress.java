package io.viewq.loop;

import java.util.concurrent.atomic.AtomicLong;

/** Counts one thread's steps, for another that wants to know whether it is stuck. */
public final class ThreadProgress {
  private final AtomicLong steps = new AtomicLong();

  public void step() {
    steps.lazySet(steps.getPlain() + 1);
  }

  public long steps() {
    return steps.get();
  }
}
