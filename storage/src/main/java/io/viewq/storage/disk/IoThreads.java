package io.viewq.storage.disk;

import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Threads for blocking I/O, which end together. They are never interrupted, since that would close
 * the file that they were using.
 */
public final class IoThreads implements Closeable {
  private final List<ExecutorService> pools = new ArrayList<>();
  private final Consumer<Throwable> failed;

  /** Whatever a task throws goes to {@code failed}. */
  public IoThreads(Consumer<Throwable> failed) {
    this.failed = failed;
  }

  /**
   * Starts a pool. Its queue is bounded by its callers, each of whom waits for one task before it
   * adds the next. Tasks that come after {@link #close} are dropped.
   */
  public Executor start(String name, int threads) {
    ThreadFactory factory =
        Thread.ofPlatform()
            .name(name + "-", 1)
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> failed.accept(failure))
            .factory();
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            factory,
            new ThreadPoolExecutor.DiscardPolicy());
    pools.add(pool);
    pool.prestartAllCoreThreads(); // The system may allow no more threads when they are needed.
    return pool;
  }

  /** Waits for the tasks that have been handed over. */
  @Override
  public void close() {
    pools.forEach(ExecutorService::close);
  }
}
