package io.viewq.group.replica;

import io.viewq.group.local.Local;

/**
 * Tells when a replica has had nothing to do for a while. All the timers that it then has are
 * hundreds of milliseconds long, so looking at them less often delays nothing that matters.
 */
final class QuietWatch {
  /** Long enough for the last entry's stability to have been passed on. */
  private static final long SETTLE_MILLIS = 100;

  /** Long enough that a group in light use does not keep beginning and ending rests. */
  private static final long REST_MILLIS = 7_000;

  private final Local local;
  private long lastIndex;
  private long busyAt;

  QuietWatch(Local local) {
    this.local = local;
  }

  /** Call it at the end of each drain. {@code isAtRest} says that no change of view is in sight. */
  void update(boolean isAtRest, long deliveredIndex) {
    long last = local.log().last();
    if (!isAtRest || last != lastIndex || deliveredIndex != last) {
      lastIndex = last;
      disturb();
    }
  }

  /** Notes news that only a tick acts on, and that may be over before a skipped one is made up. */
  void disturb() {
    busyAt = local.awake().now();
  }

  boolean isQuiet() {
    return local.awake().since(busyAt) > SETTLE_MILLIS;
  }

  boolean mayRest() {
    return local.awake().since(busyAt) > REST_MILLIS;
  }
}
