package io.viewq.server.host;

import io.viewq.group.detector.FailureDetector;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a stuck thread or disk from a busy one: it has work, and its progress stands still. Time is
 * counted in the detector's ticks, so that a pause of the whole process does not look like a stall.
 */
final class StallWatch {
  private static final Logger LOG = LoggerFactory.getLogger(StallWatch.class);

  static final int STALL_TICKS = 1_000 / FailureDetector.TICK_MILLIS;

  private final String subject;
  private final LongSupplier progress;
  private final BooleanSupplier hasWork;
  private long lastProgress;
  private int stillTicks;

  StallWatch(String subject, LongSupplier progress, BooleanSupplier hasWork) {
    this.subject = subject;
    this.progress = progress;
    this.hasWork = hasWork;
  }

  /** Takes a sample, and returns whether the subject is stuck. */
  boolean tick() {
    long now = progress.getAsLong();
    if (now != lastProgress || !hasWork.getAsBoolean()) {
      lastProgress = now;
      stillTicks = 0;
    } else if (stillTicks < STALL_TICKS && ++stillTicks == STALL_TICKS) {
      LOG.warn("{} has made no progress for a second", subject);
    }
    return stillTicks == STALL_TICKS;
  }
}
