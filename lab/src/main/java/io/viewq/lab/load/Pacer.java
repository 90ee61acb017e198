package io.viewq.lab.load;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Makes operations due at an even rate, going round the devices and never waiting for one. */
final class Pacer {
  private static final double OPERATIONS_PER_SECOND_PER_THREAD = 150_000;

  private final List<Device> devices;
  private final Shift shift;
  private final double gapNanos;
  private final long shortestSleepNanos;
  private final long startNanos = System.nanoTime();
  private final List<Thread> threads;
  private volatile long endAfterNanos = Long.MAX_VALUE;

  Pacer(List<Device> devices, Shift shift, double operationsPerSecond, Duration shortestSleep) {
    shortestSleepNanos = shortestSleep.toNanos();
    this.devices = devices;
    this.shift = shift;
    gapNanos = 1e9 / operationsPerSecond;
    int cores = Runtime.getRuntime().availableProcessors();
    int count =
        Math.clamp(
            (long) Math.ceil(operationsPerSecond / OPERATIONS_PER_SECOND_PER_THREAD),
            1,
            Math.min(cores, devices.size()));
    Thread.Builder builder = Thread.ofPlatform().daemon().name("fleet-pacer-", 0);
    threads =
        IntStream.range(0, count).mapToObj(i -> builder.unstarted(() -> pace(i, count))).toList();
  }

  void start() {
    threads.forEach(Thread::start);
  }

  /** Returns once each operation scheduled before now has been made due. */
  void stop() throws InterruptedException {
    endAfterNanos = System.nanoTime() - startNanos;
    for (Thread thread : threads) {
      LockSupport.unpark(thread);
      thread.join();
    }
  }

  private void pace(int firstDevice, int stride) {
    for (long round = 0; ; round++) {
      for (int device = firstDevice; device < devices.size(); device += stride) {
        long afterNanos = round * shift.periodNanos + (long) (device * gapNanos);
        if (!await(afterNanos)) {
          return;
        }
        devices.get(device).due(shift, startNanos + afterNanos);
      }
    }
  }

  /** Returns false if the schedule ends first. */
  private boolean await(long afterNanos) {
    while (afterNanos < endAfterNanos) {
      long earlyNanos = startNanos + afterNanos - System.nanoTime();
      if (earlyNanos <= 0) {
        return true;
      }
      LockSupport.parkNanos(Math.max(earlyNanos, shortestSleepNanos));
    }
    return false;
  }
}
