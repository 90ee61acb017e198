package io.viewq.group.detector;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Tells a stuck thread or disk from a busy one: it has work, and its progress stands still. Time is
 * counted in the detector's ticks, so that a pause of the whole process does not look like a stall.
 */
public final class StallWatch {

  public static final int STALL_TICKS = 1_000 / FailureDetector.TICK_MILLIS;

  private final int stallTicks;
  private final LongSupplier progress;
  private final BooleanSupplier hasWork;
  private final Runnable onStall;
  private long lastProgress;
  private int stillTicks;

  /** {@code onStall} runs as each stall is found. */
  public StallWatch(LongSupplier progress, BooleanSupplier hasWork, Runnable onStall) {
    this(STALL_TICKS, progress, hasWork, onStall);
  }

  /** For a subject whose steps may take longer than {@link #STALL_TICKS}. */
  public StallWatch(
      int stallTicks, LongSupplier progress, BooleanSupplier hasWork, Runnable onStall) {
    this.stallTicks = stallTicks;
    this.progress = progress;
    this.hasWork = hasWork;
    this.onStall = onStall;
  }

  /** Takes a sample, and returns whether the subject is stuck. */
  public boolean tick() {
    long now = progress.getAsLong();
    if (now != lastProgress || !hasWork.getAsBoolean()) {
      lastProgress = now;
      stillTicks = 0;
    } else if (stillTicks < stallTicks && ++stillTicks == stallTicks) {
      onStall.run();
    }
    return stillTicks == stallTicks;
  }
}
