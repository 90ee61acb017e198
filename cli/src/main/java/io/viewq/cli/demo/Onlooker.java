package io.viewq.cli.demo;

import io.viewq.fleet.cluster.LocalNode;
import io.viewq.fleet.load.Exchange;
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

/** Watches the fleet through a kill, and keeps the operations that were in flight at it. */
final class Onlooker implements Consumer<Exchange> {
  private final long startNanos = System.nanoTime();
  private final LongAdder operations = new LongAdder();
  private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);
  // One for each device, and those of the moment that the kill takes.
  private final Queue<Exchange> inFlight = new ConcurrentLinkedQueue<>();
  private final Set<Integer> carriedOn = ConcurrentHashMap.newKeySet();
  private final CountDownLatch yetToCarryOn;
  private volatile boolean killing;
  private volatile long deadAfterNanos = Long.MAX_VALUE;

  Onlooker(int devices) {
    yetToCarryOn = new CountDownLatch(devices);
  }

  @Override
  public void accept(Exchange exchange) {
    operations.increment();
    if (killing) {
      longestWaitNanos.accumulate(exchange.waitNanos());
      if (exchange.sentNanos() - startNanos < deadAfterNanos) {
        inFlight.add(exchange);
      } else if (carriedOn.add(exchange.device())) {
        yetToCarryOn.countDown();
      }
    }
  }

  void kill(LocalNode victim) {
    killing = true;
    victim.kill();
    deadAfterNanos = System.nanoTime() - startNanos;
  }

  long operations() {
    return operations.sum();
  }

  /** Returns the longest wait that has ended since the kill. */
  long longestWaitNanos() {
    return longestWaitNanos.get();
  }

  /** Waits for each device to get past the kill. The fleet's audit reports any that does not. */
  List<Exchange> awaitInFlight(Duration limit) throws InterruptedException {
    var _ = yetToCarryOn.await(limit.toNanos(), TimeUnit.NANOSECONDS);
    return List.copyOf(inFlight);
  }
}
