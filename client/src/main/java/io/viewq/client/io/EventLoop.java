package io.viewq.client.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One thread that serves many connections. Each turn reads, runs timers, runs tasks and then
 * writes, so all that a turn sends on a connection shares a system call. Only {@link #execute} and
 * {@link #stop} are for other threads. Times are monotonic milliseconds.
 */
public final class EventLoop {
  /** A time that never comes. */
  public static final long NEVER = Long.MAX_VALUE;

  // Leaves the rest for the next turn, so that busy producers cannot keep replies from being read.
  private static final int TASKS_PER_TURN = 1_024;
  private static final int SCRATCH_BYTES = 128 << 10;
  private static final long ORIGIN_NANOS = System.nanoTime();

  /** Shared by the loop's connections, so that an idle one holds no buffer. */
  final byte[] scratch = new byte[SCRATCH_BYTES];

  /** The same for what TLS has yet to decrypt, and has just encrypted. */
  final byte[] cipherInput = new byte[SCRATCH_BYTES];

  final byte[] cipherOutput = new byte[SCRATCH_BYTES];

  final Selector selector;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean asleep = new AtomicBoolean();
  private final NavigableSet<Timer> timers =
      new TreeSet<>(
          Comparator.<Timer>comparingLong(timer -> timer.dueAt)
              .thenComparingLong(timer -> timer.number));
  private final Queue<Connection> unflushed = new ArrayDeque<>();
  private final Set<Runnable> stopHooks = new HashSet<>();
  private volatile boolean stopped;
  private long polledAt = now();
  private long lastTimer;

  private EventLoop(Selector selector) {
    this.selector = selector;
  }

  public static EventLoop start(String name) {
    try {
      EventLoop loop = new EventLoop(Selector.open());
      new LoopThread(loop::run, name).start();
      return loop;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static boolean isAnyLoopThread() {
    return Thread.currentThread() instanceof LoopThread;
  }

  public static long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ORIGIN_NANOS);
  }

  /**
   * Returns the time up to which input has been read. Lateness is judged by this, so that a slow
   * callback here is not blamed on a node whose answer is waiting in the socket.
   */
  public long polledAt() {
    return polledAt;
  }

  /** Runs the task on the loop, or returns false if that has stopped. Callers bound their tasks. */
  public boolean execute(Runnable task) {
    tasks.add(task);
    if (stopped) {
      return !tasks.remove(task);
    }
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      selector.wakeup();
    }
    return true;
  }

  public Timer schedule(long dueAt, Runnable task) {
    Timer timer = new Timer(dueAt, ++lastTimer, task);
    timers.add(timer);
    return timer;
  }

  /** Forgets the timer, unless it has run. */
  public void cancel(Timer timer) {
    timers.remove(timer);
  }

  public void addStopHook(Runnable hook) {
    stopHooks.add(hook);
  }

  public void removeStopHook(Runnable hook) {
    stopHooks.remove(hook);
  }

  /** Has the thread run its remaining tasks and its stop hooks, and end. */
  public void stop() {
    execute(() -> stopped = true);
  }

  void flushAtEndOfTurn(Connection connection) {
    unflushed.add(connection);
  }

  private void run() {
    try (selector) {
      try {
        while (!stopped) {
          poll();
          runTimers();
          runTasks(TASKS_PER_TURN);
          flush();
        }
      } finally {
        // Also after a bug or a lack of memory: callers must fail, not wait for a dead thread.
        stopped = true;
        runTasks(Integer.MAX_VALUE);
        new ArrayList<>(stopHooks).forEach(Runnable::run);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void poll() throws IOException {
    long sleepMillis = timers.isEmpty() ? Integer.MAX_VALUE : timers.first().dueAt - now();
    // The application's callbacks may set the interrupt status, and a selector then never waits.
    Thread.interrupted();
    // Set before looking at the tasks: one that is added later sees it and wakes the selector.
    asleep.set(true);
    if (sleepMillis > 0 && tasks.isEmpty()) {
      selector.select(sleepMillis);
    } else {
      selector.selectNow();
    }
    asleep.set(false);
    polledAt = now();
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.isValid()) {
        ((Connection) key.attachment()).onReady(key);
      }
    }
    selector.selectedKeys().clear();
  }

  private void runTimers() {
    while (!timers.isEmpty() && timers.first().dueAt <= polledAt) {
      timers.pollFirst().task.run();
    }
  }

  private void runTasks(int limit) {
    Runnable task;
    for (int i = 0; i < limit && (task = tasks.poll()) != null; i++) {
      task.run();
    }
  }

  private void flush() {
    while (!unflushed.isEmpty()) {
      unflushed.remove().flush();
    }
  }

  /** A task that waits for its time. */
  public static final class Timer {
    private final long dueAt;
    private final long number;
    private final Runnable task;

    private Timer(long dueAt, long number, Runnable task) {
      this.dueAt = dueAt;
      this.number = number;
      this.task = task;
    }
  }

  private static final class LoopThread extends Thread {
    LoopThread(Runnable loop, String name) {
      super(loop, name);
      setDaemon(true);
    }
  }
}
