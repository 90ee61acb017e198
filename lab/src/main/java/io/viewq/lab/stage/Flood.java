package io.viewq.lab.stage;

import io.viewq.lab.driver.Driver;
import io.viewq.lab.link.Pipeline;
import io.viewq.lab.link.Pipelines;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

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
  private static final int SIGNIFICANT_DIGITS = 2;

  private final List<Lane> lanes = new ArrayList<>();
  private final LongAdder unsent = new LongAdder();

  /** One producer's part. It runs on its connection's thread. */
  private final class Lane implements Pipeline.Drain {
    final Producer producer;
    final AtomicLong inFlight = new AtomicLong();
    final AtomicLong served = new AtomicLong();
    final AtomicLong undecided = new AtomicLong();
    final SingleWriterRecorder refusalMicros = new SingleWriterRecorder(SIGNIFICANT_DIGITS);
    final SingleWriterRecorder serviceMicros = new SingleWriterRecorder(SIGNIFICANT_DIGITS);
    final SingleWriterRecorder lagMicros = new SingleWriterRecorder(SIGNIFICANT_DIGITS);
    long dueNanos;

    Lane(Producer producer) {
      this.producer = producer;
    }

    void saturate(ObjLongConsumer<Request.Builder> out) {
      while (inFlight.get() < SATURATING_WINDOW) {
        send(out, System.nanoTime());
      }
    }

    void sendWhatIsDue(ObjLongConsumer<Request.Builder> out, long gapNanos) {
      long nowNanos = System.nanoTime();
      boolean hasRoom = producer.pipeline().hasRoom();
      for (int i = 0; i < MAX_BURST && dueNanos <= nowNanos; i++, dueNanos += gapNanos) {
        if (hasRoom) {
          lagMicros.recordValue((nowNanos - dueNanos) / 1_000);
          send(out, dueNanos);
        } else {
          unsent.increment();
        }
      }
    }

    private void send(ObjLongConsumer<Request.Builder> out, long sinceNanos) {
      inFlight.incrementAndGet();
      out.accept(producer.enqueue(), sinceNanos);
    }

    @Override
    public void answered(Reply reply, long sinceNanos) {
      long waitMicros = (System.nanoTime() - sinceNanos) / 1_000;
      if (!reply.hasFailure()) {
        served.incrementAndGet();
        serviceMicros.recordValue(waitMicros);
      } else if (reply.getFailure().getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        undecided.incrementAndGet();
      } else {
        refusalMicros.recordValue(waitMicros);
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
    run(length, Lane::saturate);
  }

  /** Sends at a fixed rate, and drops what a connection has no room for. */
  public void offer(double operationsPerSecond, Duration length) throws InterruptedException {
    long gapNanos = (long) (1e9 * lanes.size() / operationsPerSecond);
    lanes.forEach(lane -> lane.serviceMicros.reset());
    lanes.forEach(lane -> lane.dueNanos = System.nanoTime());
    run(length, (lane, out) -> lane.sendWhatIsDue(out, gapNanos));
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

  /** Returns the waits of the refusals since the last call. */
  public Waits takeRefusals() {
    return take(lane -> lane.refusalMicros);
  }

  /** Returns how late the producers sent what was due, which is part of each wait. */
  public Waits takeLags() {
    return take(lane -> lane.lagMicros);
  }

  /** Returns the waits of what was served since {@link #offer} began, or since the last call. */
  public Waits takeServices() {
    return take(lane -> lane.serviceMicros);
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

  private Waits take(Function<Lane, SingleWriterRecorder> micros) {
    Histogram all = new Histogram(SIGNIFICANT_DIGITS);
    lanes.forEach(lane -> all.add(micros.apply(lane).getIntervalHistogram()));
    return Waits.of(all);
  }

  private void run(Duration length, BiConsumer<Lane, ObjLongConsumer<Request.Builder>> step)
      throws InterruptedException {
    List<Future<?>> running = new ArrayList<>();
    for (Lane lane : lanes) {
      Pipeline pipeline = lane.producer.pipeline();
      running.add(pipeline.repeat(TICK, () -> pipeline.pour(out -> step.accept(lane, out), lane)));
    }
    Thread.sleep(length);
    running.forEach(task -> task.cancel(false));
  }
}
