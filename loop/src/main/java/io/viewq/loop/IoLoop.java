package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A thread that works in passes: it reads its sockets, runs its tasks and timers, does the {@link
 * #work} that these caused, and then sends all its {@link #output}. Batches so grow with the load,
 * and no timer holds anything back.
 *
 * <p>Netty logs what a task throws and carries on. This loop reports it as a failure of the node.
 */
public final class IoLoop implements Scheduler, AutoCloseable {
  /** Tasks get this much of a pass, so that a flood of them cannot keep the sockets unread. */
  private static final long TASK_NANOS = MILLISECONDS.toNanos(2);

  private static final long UNTIL_WOKEN = 0;

  private final Consumer<Throwable> failed;
  private final Thread thread;
  private final ManualIoEventLoop netty;
  private final Runnable wakeup;
  private final Agenda work = new Agenda();
  private final Agenda output = new Agenda();
  private final Queue<Runnable> forNextPass = new ConcurrentLinkedQueue<>();
  private final ThreadProgress passes = new ThreadProgress();
  private final long madeNanos = System.nanoTime();
  private long sleepNanos = UNTIL_WOKEN;
  private Runnable afterWork = () -> {};

  public IoLoop(String name, Consumer<Throwable> failed) {
    this.failed = failed;
    // Netty gives a thread its own buffer cache only if the thread promises to clean up after it.
    thread =
        Threads.create(name, () -> FastThreadLocalThread.runWithFastThreadLocal(this::run), failed);
    netty =
        new ManualIoEventLoop(thread, EpollIoHandler.newFactory()) {
          @Override
          protected boolean canBlock() {
            return forNextPass.isEmpty();
          }
        };
    wakeup = netty::wakeup;
  }

  @Override
  public void afterWork(Runnable step) {
    afterWork = step;
  }

  public void start() {
    thread.start();
  }

  /** Returns the loop with which to register channels. */
  public EventLoop netty() {
    return netty;
  }

  @Override
  public Agenda work() {
    return work;
  }

  @Override
  public Agenda output() {
    return output;
  }

  @Override
  public long progress() {
    return passes.steps();
  }

  @Override
  public void execute(Runnable task) {
    try {
      netty.execute(guarded(task));
    } catch (RejectedExecutionException _) {
      // The node has stopped, and the task has nothing left to act on.
    }
  }

  @Override
  public void inNextPass(Runnable task) {
    forNextPass.add(task);
  }

  @Override
  public void wake() {
    Wakeups.request(wakeup);
  }

  @Override
  public void after(long delayMillis, Runnable task) {
    var _ = netty.schedule(guarded(task), delayMillis, MILLISECONDS);
  }

  @Override
  public void repeatWhile(long periodMillis, BooleanSupplier task) {
    new Periodic(MILLISECONDS.toNanos(periodMillis), task).schedule();
  }

  /** Has the next pass begin by then, which is cheaper than a timer. For {@link #afterWork}. */
  public void wakeWithin(long nanos) {
    sleepNanos = nanos;
  }

  /** Runs a task once, in the same pass as those that next repeat with that period. */
  public Future<?> atNextMultiple(long periodMillis, Runnable task) {
    return scheduleAtNextMultiple(MILLISECONDS.toNanos(periodMillis), guarded(task));
  }

  /** Repeats a task, with that time between its runs, until the future is cancelled. */
  public Future<?> repeat(long periodMillis, Runnable task) {
    return netty.scheduleWithFixedDelay(guarded(task), periodMillis, periodMillis, MILLISECONDS);
  }

  /** Reports an exception that Netty caught on this thread, and that no peer can have caused. */
  public void fail(Throwable thrown) {
    failed.accept(thrown);
  }

  /** Closes the loop's channels, and waits for its thread to end. */
  @Override
  public void close() {
    var _ = netty.shutdownGracefully(0, 0, MILLISECONDS);
    if (thread.getState() == Thread.State.NEW) {
      thread.start(); // Only the loop's own thread can free what it holds.
    }
    Threads.join(thread);
  }

  /** Runs on multiples of its period, so that an idle loop wakes once for all its timers. */
  private final class Periodic implements Runnable {
    private final long periodNanos;
    private final BooleanSupplier task;
    private final Runnable guardedRun = guarded(this);

    Periodic(long periodNanos, BooleanSupplier task) {
      this.periodNanos = periodNanos;
      this.task = task;
    }

    void schedule() {
      var _ = scheduleAtNextMultiple(periodNanos, guardedRun);
    }

    @Override
    public void run() {
      if (task.getAsBoolean() && !netty.isShuttingDown()) {
        schedule();
      }
    }
  }

  private Future<?> scheduleAtNextMultiple(long periodNanos, Runnable task) {
    return netty.schedule(
        task, periodNanos - (System.nanoTime() - madeNanos) % periodNanos, NANOSECONDS);
  }

  private void run() {
    Wakeups wakeups = Wakeups.ofThisThread();
    while (!netty.isShuttingDown()) {
      for (Runnable task = forNextPass.poll(); task != null; task = forNextPass.poll()) {
        task.run();
      }
      work.run();
      afterWork.run();
      output.run();
      wakeups.flush();
      passes.step();

      netty.run(sleepNanos, TASK_NANOS);
      sleepNanos = UNTIL_WOKEN;
    }
    while (!netty.isTerminated()) {
      netty.runNow();
    }
  }

  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        if (!netty.isShuttingDown()) {
          task.run();
        }
      } catch (RuntimeException | Error thrown) {
        fail(thrown);
      }
    };
  }
}
