package io.viewq.simulator.cluster;

import io.viewq.simulator.core.Dice;
import io.viewq.simulator.disk.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** One thread of a process: it runs tasks in order, in batches, each batch after some delay. */
final class Lane implements Executor {
  private static final double HICCUP_RATE = 0.002;
  private static final int HICCUP_FACTOR = 10;

  /** Whether a stalled disk stops a lane. */
  enum Kind {
    CPU,
    DISK
  }

  private final NodeProcess process;
  private final Kind kind;
  private final int usualMicros;
  private final Runnable afterBatch;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean awake;

  Lane(NodeProcess process, Kind kind, int usualMicros, Runnable afterBatch) {
    this.process = process;
    this.kind = kind;
    this.usualMicros = usualMicros;
    this.afterBatch = afterBatch;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wake();
  }

  /** Runs the task at intervals. One that is late, as after a pause, is not run twice for it. */
  void every(int millis, Runnable task) {
    Runnable again =
        () -> {
          task.run();
          every(millis, task);
        };
    process.node.world.scheduler().afterMillis(millis, () -> execute(again));
  }

  /** Sets the lane going, if it has tasks and may run. */
  void wake() {
    if (!awake && !tasks.isEmpty() && process.mayRun(kind)) {
      awake = true;
      Dice dice = process.node.dice;
      int factor = dice.chance(HICCUP_RATE) ? HICCUP_FACTOR : 1;
      long micros = factor * (long) dice.between(usualMicros / 4, 2 * usualMicros);
      micros += kind == Kind.DISK ? process.node.diskDelayMicros : 0;
      process.node.world.scheduler().afterMicros(micros, this::runBatch);
    }
  }

  private void runBatch() {
    try {
      // Slow I/O takes its time for each task, while a CPU gets through all that are waiting.
      int batch = kind == Kind.DISK ? 1 : tasks.size();
      for (int i = 0; i < batch && process.mayRun(kind); i++) {
        tasks.remove().run();
      }
      if (process.mayRun(kind)) {
        afterBatch.run();
      }
    } catch (SimulatedDisk.Crash crash) {
      process.node.fail(crash);
    }
    awake = false;
    wake();
  }
}
