package io.viewq.server.loop;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of a queue that many threads fill. */
public final class Budget {
  private final long limitBytes;
  private final AtomicLong takenBytes = new AtomicLong();

  public Budget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Succeeds while anything is left, so that small items cannot keep a large one out for ever. */
  public boolean tryTake(long bytes) {
    if (takenBytes.getAndAdd(bytes) < limitBytes) {
      return true;
    }
    giveBack(bytes);
    return false;
  }

  public void giveBack(long bytes) {
    takenBytes.addAndGet(-bytes);
  }
}
