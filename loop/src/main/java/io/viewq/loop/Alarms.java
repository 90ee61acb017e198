package io.viewq.loop;

/** Timers that are cheap to set and to cancel, on a thread that no disk can block. */
public interface Alarms {
  /** A task that has yet to run. */
  interface Alarm {
    /** For any thread. The task may have begun already. */
    void cancel();
  }

  /** Runs a task once, after the delay or a little later. For any thread. */
  Alarm set(long delayMillis, Runnable task);
}
