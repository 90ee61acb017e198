package io.viewq.lab.traffic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.viewq.lab.history.Entry.Trouble;
import io.viewq.lab.history.Recorder;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** The fleet's virtual threads, which finish what they have begun once they are told to stop. */
final class DeviceThreads {
  interface Chore {
    void run() throws InterruptedException;
  }

  private final Recorder recorder;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final CountDownLatch stop = new CountDownLatch(1);
  private final AtomicInteger running = new AtomicInteger();

  DeviceThreads(Recorder recorder) {
    this.recorder = recorder;
  }

  void start(Chore chore) {
    running.incrementAndGet();
    threads.execute(
        () -> {
          try {
            chore.run();
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          } catch (RuntimeException e) {
            // Otherwise the run has been called off, and these would bury the reason for that.
            if (!threads.isShutdown()) {
              recorder.add(new Trouble(recorder.nowNanos(), "a client failed: " + e));
            }
          } finally {
            running.decrementAndGet();
          }
        });
  }

  long nowNanos() {
    return recorder.nowNanos();
  }

  /** Waits for a time on the recorder's clock; returns false, at once, if told to stop. */
  boolean awaitTime(long nanos) throws InterruptedException {
    return !stop.await(nanos - nowNanos(), NANOSECONDS);
  }

  /** Tells all to stop, and returns whether they did within the limit. */
  boolean finish(Duration limit) throws InterruptedException {
    stop.countDown();
    long deadlineNanos = nowNanos() + limit.toNanos();
    while (running.get() > 0 && nowNanos() < deadlineNanos) {
      Thread.sleep(20);
    }
    return running.get() == 0;
  }

  void interruptAll() {
    threads.shutdownNow();
    threads.close();
  }
}
