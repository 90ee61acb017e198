package io.viewq.node.standby;

import io.viewq.group.Clock;
import java.time.Duration;

/** The pause after a snapshot that was given up for want of room. Each is twice as long. */
final class Rest {
  private static final long FIRST_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long LONGEST_MILLIS = Duration.ofMinutes(32).toMillis();

  private final Clock clock;
  private long begunAtMillis;
  private long lengthMillis;

  Rest(Clock clock) {
    this.clock = clock;
  }

  void begin() {
    begunAtMillis = clock.monotonicMillis();
    lengthMillis = Math.clamp(2 * lengthMillis, FIRST_MILLIS, LONGEST_MILLIS);
  }

  /** Says that a snapshot has succeeded. */
  void reset() {
    lengthMillis = 0;
  }

  /** With more room than the last try had, it lasts no longer than the first. */
  boolean isOver(boolean hasMoreRoom) {
    return lengthMillis == 0
        || clock.monotonicMillis() - begunAtMillis >= (hasMoreRoom ? FIRST_MILLIS : lengthMillis);
  }
}
