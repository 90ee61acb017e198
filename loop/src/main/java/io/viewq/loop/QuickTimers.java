package io.viewq.loop;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Tasks that a loop must repeat often while it has work, and only seldom while it rests. It is for
 * the loop's thread, or for the time before that starts.
 */
public final class QuickTimers {
  private final Scheduler loop;
  private final List<Timer> timers = new ArrayList<>();
  private final Timer whileResting;
  private boolean isResting;

  /** Takes the period that all tasks have during a rest. */
  public QuickTimers(Scheduler loop, long restingMillis) {
    this.loop = loop;
    this.whileResting = new Timer(restingMillis, this::runStopped, /* isForRests= */ true);
  }

  public void every(long periodMillis, Runnable task) {
    Timer timer = new Timer(periodMillis, task, /* isForRests= */ false);
    timers.add(timer);
    timer.start();
  }

  public boolean isResting() {
    return isResting;
  }

  public void beginRest() {
    isResting = true;
    whileResting.start();
  }

  /** Each task next runs within its own period. */
  public void endRest() {
    isResting = false;
    for (Timer timer : timers) {
      timer.start();
    }
  }

  private void runStopped() {
    for (Timer timer : timers) {
      if (!timer.isRunning) {
        timer.task.run();
      }
    }
  }

  private final class Timer implements BooleanSupplier {
    final long periodMillis;
    final Runnable task;
    final boolean isForRests;
    boolean isRunning;

    Timer(long periodMillis, Runnable task, boolean isForRests) {
      this.periodMillis = periodMillis;
      this.task = task;
      this.isForRests = isForRests;
    }

    void start() {
      if (!isRunning) {
        isRunning = true;
        loop.repeatWhile(periodMillis, this);
      }
    }

    @Override
    public boolean getAsBoolean() {
      task.run();
      isRunning = isResting == isForRests;
      return isRunning;
    }
  }
}
