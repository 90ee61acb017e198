package io.viewq.loop;

/** A thread that no disk can block, which looks for requests that are held up. */
public interface Watchdog {
  /** Repeats a task for as long as the thread runs. Call it once, before the thread starts. */
  void every(long periodMillis, Runnable task);

  /** Hears that the task has answered a request which a replica had had for that long. */
  default void noteHeldUp(long millis) {}
}
