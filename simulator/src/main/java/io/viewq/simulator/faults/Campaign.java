package io.viewq.simulator.faults;

import io.viewq.simulator.core.Scheduler;

/** The part of a run in which faults strike. What is still scheduled when it ends never happens. */
final class Campaign {
  private final Scheduler scheduler;
  private boolean isOver;

  Campaign(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void after(int millis, Runnable action) {
    scheduler.afterMillis(millis, () -> unlessOver(action));
  }

  void unlessOver(Runnable action) {
    if (!isOver) {
      action.run();
    }
  }

  void end() {
    isOver = true;
  }
}
