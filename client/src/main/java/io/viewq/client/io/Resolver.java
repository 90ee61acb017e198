package io.viewq.client.io;

import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Looks host names up away from the event loops, since a look-up can block for seconds. */
final class Resolver {
  private static final int THREADS = 4;
  private static final long IDLE_SECONDS = 10;
  private static final Executor POOL = newPool();

  private Resolver() {}

  /** Hands over the address, which is unresolved if the look-up failed. */
  static void resolve(String host, int port, Consumer<InetSocketAddress> then) {
    POOL.execute(() -> then.accept(new InetSocketAddress(host, port)));
  }

  private static Executor newPool() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> {
              Thread thread = new Thread(task, "viewq-resolver");
              thread.setDaemon(true);
              return thread;
            });
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
