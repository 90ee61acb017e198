package io.viewq.lab.load;

import java.util.function.Consumer;

/** One stretch of the fleet's work: how devices pace themselves, and who hears of each answer. */
final class Shift {
  enum Pace {
    /** Each operation is due at a fixed time, however late earlier answers are. */
    SCHEDULED,
    /** Each operation is due when the device's last one is answered. */
    SATURATING,
    /** The device completes the task that it holds, and then stops. */
    FINISHING,
    /** As saturating, until the device finds no task to finish. */
    DRAINING,
    /** Nothing more is sent. */
    OVER
  }

  final Consumer<Exchange> observer;

  /** The time between one device's scheduled operations. */
  final long periodNanos;

  volatile Pace pace;

  Shift(Pace pace, long periodNanos, Consumer<Exchange> observer) {
    this.pace = pace;
    this.periodNanos = periodNanos;
    this.observer = observer;
  }
}
