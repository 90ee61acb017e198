package io.viewq.simulator.cluster;

import static io.viewq.simulator.core.Scheduler.MICROS_PER_MILLI;

import io.viewq.loop.Agenda;
import io.viewq.loop.Scheduler;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.disk.SimulatedDisk;
import io.viewq.state.levels.LevelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** One thread of a process: it runs tasks in order, in passes, each pass after some delay. */
final class Lane implements Scheduler {
  private static final double HICCUP_RATE = 0.002;
  private static final int HICCUP_FACTOR = 10;

  /** What stops a lane, beside a pause: nothing, a blocked store or a stalled disk. */
  enum Kind {
    CPU,
    APPLY,
    DISK
  }

  private final SimulatedProcess process;
  private final World world;
  private final Kind kind;
  private final int usualMicros;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> forNextPass = new ArrayDeque<>();
  private final Agenda work = new Agenda();
  private final Agenda output = new Agenda();

  /**
   * The timers that were set at {@link #timersSetMicros}, by their delay. Those with the same delay
   * share a pass, which spares the simulator most of its events.
   */
  private final Map<Long, List<Runnable>> newTimers = new HashMap<>();

  private long timersSetMicros;
  private Runnable afterWork = () -> {};
  private long passes;
  private boolean isPassWanted;
  private boolean isAwake;

  Lane(SimulatedProcess process, Kind kind, int usualMicros) {
    this.process = process;
    this.world = process.node.world;
    this.kind = kind;
    this.usualMicros = usualMicros;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    resume();
  }

  @Override
  public void inNextPass(Runnable task) {
    forNextPass.add(task);
  }

  @Override
  public void wake() {
    isPassWanted = true;
    resume();
  }

  @Override
  public void after(long delayMillis, Runnable task) {
    if (timersSetMicros != world.scheduler().nowMicros()) {
      timersSetMicros = world.scheduler().nowMicros();
      newTimers.clear();
    }
    newTimers.computeIfAbsent(delayMillis, this::newTimer).add(task);
  }

  @Override
  public void repeatWhile(long periodMillis, BooleanSupplier task) {
    after(
        periodMillis,
        new Runnable() {
          @Override
          public void run() {
            if (task.getAsBoolean()) {
              after(periodMillis, this);
            }
          }
        });
  }

  @Override
  public Agenda work() {
    return work;
  }

  @Override
  public void afterWork(Runnable step) {
    afterWork = step;
  }

  @Override
  public Agenda output() {
    return output;
  }

  @Override
  public long progress() {
    return passes;
  }

  /** Sets the lane going, if it has anything to do and may run. */
  void resume() {
    if (!isAwake && (isPassWanted || !tasks.isEmpty()) && process.mayRun(kind)) {
      isAwake = true;
      world.scheduler().afterMicros(drawDelayMicros(), this::runPass);
    }
  }

  private List<Runnable> newTimer(long delayMillis) {
    List<Runnable> due = new ArrayList<>();
    world
        .scheduler()
        .afterMicros(delayMillis * MICROS_PER_MILLI + drawDelayMicros(), () -> runDue(due));
    return due;
  }

  private void runDue(List<Runnable> due) {
    tasks.addAll(due);
    if (!isAwake && process.mayRun(kind)) {
      isAwake = true;
      runPass();
    }
  }

  private long drawDelayMicros() {
    Dice dice = process.node.dice;
    int factor = dice.chance(HICCUP_RATE) ? HICCUP_FACTOR : 1;
    long micros = factor * (long) dice.between(usualMicros / 4, 2 * usualMicros);
    return process.node.delayMicros(kind, micros);
  }

  private void runPass() {
    HostLog.enter(process.node);
    try {
      // Slow I/O takes its time for each task, while a CPU gets through all that are waiting.
      int batch = kind == Kind.DISK ? 1 : tasks.size();
      for (int i = 0; i < batch && process.mayRun(kind); i++) {
        tasks.remove().run();
      }
      if (process.mayRun(kind)) {
        endPass();
      }
    } catch (SimulatedDisk.Crash crash) {
      process.node.fail(crash);
    } catch (RuntimeException failure) {
      process.node.refuse(LevelException.behind(failure).orElseThrow(() -> failure));
    } finally {
      HostLog.leave(process.node);
    }
    isAwake = false;
    resume();
  }

  private void endPass() {
    isPassWanted = false;
    for (Runnable task = forNextPass.poll(); task != null; task = forNextPass.poll()) {
      task.run();
    }
    work.run();
    afterWork.run();
    output.run();
    passes++;
  }
}
