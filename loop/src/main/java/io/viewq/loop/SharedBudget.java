package io.viewq.loop;

import java.util.concurrent.atomic.AtomicLong;

/** A quantity, mostly of memory, that many threads draw on. */
public final class SharedBudget {
  private final long limit;
  private final AtomicLong used = new AtomicLong();

  public SharedBudget(long limit) {
    this.limit = limit;
  }

  /**
   * Whether an item of that size would leave as much room as it takes, so that large items never
   * crowd small ones out. While half is free any item fits, so small ones cannot keep a large one
   * out for ever either.
   *
   * @param taken the part of the item that is counted already
   */
  public boolean hasRoomFor(long size, long taken) {
    return fits(size, used.get() - taken);
  }

  public boolean isUsedUp() {
    return used.get() >= limit;
  }

  /** Takes that much if there {@linkplain #hasRoomFor is room for it}. */
  public boolean tryTake(long size) {
    if (fits(size, used.getAndAdd(size))) {
      return true;
    }
    giveBack(size);
    return false;
  }

  /** Counts that much whether or not there is room. */
  public void take(long size) {
    used.addAndGet(size);
  }

  public void giveBack(long size) {
    used.addAndGet(-size);
  }

  public long used() {
    return used.get();
  }

  private boolean fits(long size, long usedByOthers) {
    return usedByOthers + Math.min(2 * size, limit / 2) < limit;
  }
}
