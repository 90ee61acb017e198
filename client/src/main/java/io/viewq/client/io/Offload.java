package io.viewq.client.io;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs slow steps away from the event loops, whose other connections must not wait for them. */
final class Offload {
  private static final int LOOKUP_THREADS = 4;
  private static final long IDLE_SECONDS = 10;

  /** For host names, whose look-up can block for seconds. Each connection queues at most one. */
  static final Executor LOOKUPS = newPool("viewq-resolver", LOOKUP_THREADS);

  /** For the arithmetic of TLS handshakes, likewise. Many must not take the application's cores. */
  static final Executor HANDSHAKES =
      newPool("viewq-handshake", Math.max(1, Runtime.getRuntime().availableProcessors() / 4));

  private Offload() {}

  private static Executor newPool(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> {
              Thread thread = new Thread(task, name);
              thread.setDaemon(true);
              return thread;
            });
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
