package io.viewq.client.io;

import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The line for the arithmetic of TLS handshakes, which all the clients of a process share. In order
 * of arrival, thousands of handshakes would all begin before any ended. So a handshake begins only
 * when none that has begun needs a thread.
 */
final class Handshakes {
  /** The most urgent comes first. */
  enum Step {
    CONTINUE,
    /** A request is waiting for the connection. */
    BEGIN_AWAITED,
    BEGIN_SPARE
  }

  /** Many handshakes must not take the application's cores. */
  static final Handshakes SHARED =
      new Handshakes(Math.max(1, Runtime.getRuntime().availableProcessors() / 4));

  private static final long IDLE_SECONDS = 10;

  private final ThreadPoolExecutor pool;
  private final AtomicLong arrivals = new AtomicLong();

  Handshakes(int threads) {
    pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Handshakes::newThread);
    pool.allowCoreThreadTimeOut(true);
  }

  private static Thread newThread(Runnable task) {
    Thread thread = new Thread(task, "viewq-handshake");
    thread.setDaemon(true);
    return thread;
  }

  /** Each connection has at most three steps in line. */
  void execute(Step step, Runnable work) {
    pool.execute(new Turn(step, arrivals.getAndIncrement(), work));
  }

  private static final class Turn implements Runnable, Comparable<Turn> {
    private final Step step;
    private final long arrival;
    private final Runnable work;

    Turn(Step step, long arrival, Runnable work) {
      this.step = step;
      this.arrival = arrival;
      this.work = work;
    }

    @Override
    public void run() {
      work.run();
    }

    @Override
    public int compareTo(Turn other) {
      return step == other.step ? Long.compare(arrival, other.arrival) : step.compareTo(other.step);
    }
  }
}
