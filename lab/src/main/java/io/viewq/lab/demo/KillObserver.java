package io.viewq.lab.demo;

import static java.util.Objects.requireNonNull;

import io.viewq.admin.local.LocalNode;
import io.viewq.lab.load.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Watches the fleet through a kill, and keeps the operations that were in flight at it. */
final class KillObserver implements Consumer<Exchange> {
  private final long startNanos = System.nanoTime();
  private final LongAdder operations = new LongAdder();
  private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);
  private final int devices;
  private volatile @Nullable Kill lastKill;

  private final class Kill {
    // One for each device, and those of the moment that the kill takes.
    final Queue<Exchange> inFlight = new ConcurrentLinkedQueue<>();
    final Set<Integer> carriedOn = ConcurrentHashMap.newKeySet();
    final CountDownLatch yetToCarryOn = new CountDownLatch(devices);
    volatile long deadAfterNanos = Long.MAX_VALUE;
  }

  KillObserver(int devices) {
    this.devices = devices;
  }

  @Override
  public void accept(Exchange exchange) {
    operations.increment();
    Kill kill = lastKill;
    if (kill != null) {
      longestWaitNanos.accumulate(exchange.waitNanos());
      if (exchange.sentNanos() - startNanos < kill.deadAfterNanos) {
        kill.inFlight.add(exchange);
      } else if (kill.carriedOn.add(exchange.device())) {
        kill.yetToCarryOn.countDown();
      }
    }
  }

  void kill(LocalNode victim) {
    Kill kill = new Kill();
    lastKill = kill;
    victim.kill();
    kill.deadAfterNanos = System.nanoTime() - startNanos;
  }

  long operations() {
    return operations.sum();
  }

  /** Returns the longest wait that has ended since the first kill. */
  long longestWaitNanos() {
    return longestWaitNanos.get();
  }

  /** Waits for each device to get past the kill. The fleet's audit reports any that does not. */
  List<Exchange> awaitInFlight(Duration limit) throws InterruptedException {
    Kill kill = requireNonNull(lastKill);
    var _ = kill.yetToCarryOn.await(limit.toNanos(), TimeUnit.NANOSECONDS);
    return List.copyOf(kill.inFlight);
  }
}
