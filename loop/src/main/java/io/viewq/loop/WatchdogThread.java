package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A node's real {@link Watchdog}. */
public final class WatchdogThread implements Watchdog, AutoCloseable {
  private final Thread thread;
  private long periodMillis = Long.MAX_VALUE;
  private Runnable task = () -> {};
  private volatile boolean isClosed;

  public WatchdogThread(String name, Consumer<Throwable> failed) {
    this.thread = Threads.create(name, this::run, failed);
  }

  @Override
  public void every(long periodMillis, Runnable task) {
    this.periodMillis = periodMillis;
    this.task = task;
  }

  public void start() {
    thread.start();
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    Threads.join(thread);
  }

  private void run() {
    while (!isClosed) {
      task.run();
      LockSupport.parkNanos(this, MILLISECONDS.toNanos(periodMillis));
    }
  }
}
