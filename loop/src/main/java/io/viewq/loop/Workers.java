package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;

/**
 * Gives {@link Strand}s their turns, one at a time for each. A node has {@link WorkerThreads}, and
 * the simulator has its own.
 */
public interface Workers {
  /** How soon a turn is needed. */
  enum Haste {
    /** Nobody is waiting for it. */
    LEISURELY(MILLISECONDS.toNanos(20)),
    URGENT(MICROSECONDS.toNanos(250));

    final long patienceNanos;

    Haste(long patienceNanos) {
      this.patienceNanos = patienceNanos;
    }
  }

  /** A thread, as a watchdog sees it. */
  interface Activity {
    /** Counts the tasks that it has begun. */
    long progress();

    boolean isBusy();
  }

  /** Sees to it that the strand gets a turn that begins after this call, and that soon. */
  void schedule(Strand strand, Haste haste);

  List<Activity> activities();
}
