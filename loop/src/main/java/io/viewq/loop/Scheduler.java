package io.viewq.loop;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * One thread that works in passes: it runs its tasks and timers, does the {@link #work} that these
 * caused, and then sends all its {@link #output}. A node's is an {@link IoLoop}, and the simulator
 * has its own.
 */
public interface Scheduler extends Executor {
  /** Runs a task later, in order, unless the thread ends first. For any thread. */
  @Override
  void execute(Runnable task);

  /** Runs a task whenever the thread next wakes, which this does not cause. For any thread. */
  void inNextPass(Runnable task);

  /** Has a pass begin after this call. For any thread. */
  void wake();

  /** Runs a task once, after a delay. */
  void after(long delayMillis, Runnable task);

  /** Repeats a task for as long as the thread runs. Runs that a pause has cost are not made up. */
  default void every(long periodMillis, Runnable task) {
    repeatWhile(
        periodMillis,
        () -> {
          task.run();
          return true;
        });
  }

  /** Like {@link #every}, until the task returns false. */
  void repeatWhile(long periodMillis, BooleanSupplier task);

  Agenda work();

  /** Sets what each pass does between its work and its output. Call it before the first pass. */
  void afterWork(Runnable step);

  Agenda output();

  /** Counts passes, for any thread that wants to know whether this one is stuck. */
  long progress();
}
