package io.viewq.fleet.stage;

import io.viewq.fleet.driver.Driver;
import io.viewq.fleet.link.Pipeline;
import io.viewq.fleet.link.Pipelines;
import io.viewq.fleet.measure.Figures.Waits;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Producers that enqueue at each group's sequencer and never retry or back off. A fleet cannot
 * overload a cluster, since each of its devices waits for its answer.
 */
public final class Flood {
  private static final int PRODUCERS_PER_GROUP = 2;
  // Enough for full batches, and few enough that none is refused.
  private static final int SATURATING_WINDOW = 64;
  // So that a producer which is far behind leaves its thread to the others now and then.
  private static final int MAX_BURST = 256;
  // Each tick costs a system call for each producer, and half of one is part of each wait.
  private static final Duration TICK = Duration.ofMillis(4);
  private static final int SIGNIFICANT_DIGITS = 3;

  private final List<Lane> lanes = new ArrayList<>();
  private final Histogram refusalMicros = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
  private final Histogram serviceMicros = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
  private final LongAdder unsent = new LongAdder();

  /** One producer's part. It runs on its connection's thread. */
  private final class Lane {
    final Producer producer;
    final AtomicLong inFlight = new AtomicLong();
    final AtomicLong served = new AtomicLong();
    final AtomicLong undecided = new AtomicLong();
    long dueNanos;

    Lane(Producer producer) {
      this.producer = producer;
    }

    void saturateUntil(long endNanos) {
      while (inFlight.get() < SATURATING_WINDOW && System.nanoTime() < endNanos) {
        send(System.nanoTime());
      }
    }

    void sendWhatIsDue(long gapNanos) {
      for (int i = 0; i < MAX_BURST && dueNanos <= System.nanoTime(); i++, dueNanos += gapNanos) {
        if (producer.pipeline().hasRoom()) {
          send(dueNanos);
        } else {
          unsent.increment();
        }
      }
    }

    private void send(long sinceNanos) {
      inFlight.incrementAndGet();
      var _ =
          producer
              .pipeline()
              .send(producer.enqueue())
              .thenAccept(reply -> answered(reply, System.nanoTime() - sinceNanos));
    }

    private void answered(Reply reply, long waitNanos) {
      if (!reply.hasFailure()) {
        served.incrementAndGet();
        serviceMicros.recordValue(waitNanos / 1_000);
      } else if (reply.getFailure().getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        undecided.incrementAndGet();
      } else {
        refusalMicros.recordValue(waitNanos / 1_000);
      }
      inFlight.decrementAndGet();
    }
  }

  public Flood(Stage stage, Pipelines pipelines) throws IOException, InterruptedException {
    Groups groups = stage.groups();
    for (int group : groups.inUse()) {
      for (int i = 0; i < PRODUCERS_PER_GROUP; i++) {
        Pipeline pipeline = pipelines.open(groups.sequencerOf(group).address());
        lanes.add(new Lane(new Producer(pipeline, groups.zoneIn(group), stage.setup().workload())));
      }
    }
  }

  /** Sends as fast as the cluster answers. */
  public void saturate(Duration length) throws InterruptedException {
    long endNanos = System.nanoTime() + length.toNanos();
    run(length, lane -> lane.saturateUntil(endNanos));
  }

  /** Sends at a fixed rate, and drops what a connection has no room for. */
  public void offer(double operationsPerSecond, Duration length) throws InterruptedException {
    long gapNanos = (long) (1e9 * lanes.size() / operationsPerSecond);
    serviceMicros.reset();
    lanes.forEach(lane -> lane.dueNanos = System.nanoTime());
    run(length, lane -> lane.sendWhatIsDue(gapNanos));
  }

  public long served() {
    return lanes.stream().mapToLong(lane -> lane.served.get()).sum();
  }

  public long undecided() {
    return lanes.stream().mapToLong(lane -> lane.undecided.get()).sum();
  }

  public long unsent() {
    return unsent.sum();
  }

  public Waits refusals() {
    return Waits.of(refusalMicros);
  }

  /** Returns the waits of what was served since {@link #offer} began. */
  public Waits services() {
    return Waits.of(serviceMicros);
  }

  /** Checks that all that was served was applied once, and nothing that was refused. */
  public void audit(Stage stage) throws IOException, InterruptedException {
    for (Lane lane : lanes) {
      Stage.await("the flood's answers", Driver.PATIENCE, () -> lane.inFlight.get() == 0);
      long tasks = lane.producer.countTasks();
      stage.check(
          tasks >= lane.served.get() && tasks <= lane.served.get() + lane.undecided.get(),
          "a queue has %,d tasks after %,d enqueues".formatted(tasks, lane.served.get()));
    }
  }

  private void run(Duration length, Consumer<Lane> step) throws InterruptedException {
    List<Future<?>> running = new ArrayList<>();
    for (Lane lane : lanes) {
      running.add(lane.producer.pipeline().repeat(TICK, () -> step.accept(lane)));
    }
    Thread.sleep(length);
    running.forEach(task -> task.cancel(false));
  }
}
