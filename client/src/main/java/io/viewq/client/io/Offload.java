package io.viewq.client.io;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs slow steps away from the event loops, whose other connections must not wait for them. */
final class Offload {
  private static final int LOOKUP_THREADS = 4;
  private static final long IDLE_SECONDS = 10;

  /** For host names, whose look-up can block for seconds. Each connection queues at most one. */
  static final Executor LOOKUPS =
      newPool("viewq-resolver", LOOKUP_THREADS, new LinkedBlockingQueue<>());

  private Offload() {}

  static Executor newPool(String name, int threads, BlockingQueue<Runnable> line) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            line,
            task -> {
              Thread thread = new Thread(task, name);
              thread.setDaemon(true);
              return thread;
            });
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
