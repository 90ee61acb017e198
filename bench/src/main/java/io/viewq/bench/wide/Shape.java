package io.viewq.bench.wide;

import static io.viewq.bench.wide.Plot.QUEUE;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ClaimedTask;
import java.time.Duration;

/** The state of a zone, and the size of the requests, that a {@link Tour} is timed on. */
enum Shape {
  /** A single device on an idle cluster. */
  ALONE,
  PAYLOADS_64K,
  PAYLOADS_256K,
  /** 1,000 tasks in each enqueue and claim. */
  BATCHES,
  /** 100,000 queues, which are too many to list. */
  QUEUES,
  /** A million ready tasks, each with a priority of its own. */
  PRIORITIES,
  /** A million delayed tasks that rank before the tour's. */
  DELAYED,
  /** A million tasks that ranked before the tour's, and were cancelled. */
  CANCELLED,
  /** 100,000 tasks that rank before the tour's, behind one held lock. */
  LOCKED,
  /** 30,000 waiting claims on another queue. */
  WAITERS,
  /** The device holds 1,000 tasks. */
  HOLDER;

  private static final int MILLION = 1_000_000;

  /** What a shape adds to the tours, once they are over. */
  interface Encore {
    Encore NONE = _ -> {};

    void play(Timings timings) throws InterruptedException;
  }

  int payloadBytes() {
    return switch (this) {
      case PAYLOADS_64K -> 64 << 10;
      case PAYLOADS_256K -> Limits.PAYLOAD_BYTES;
      default -> Plot.USUAL_PAYLOAD_BYTES;
    };
  }

  int batch() {
    return this == BATCHES ? Limits.TASKS_PER_REQUEST : 1;
  }

  int held() {
    return this == HOLDER ? 1_000 : 0;
  }

  Encore build(Plot plot) {
    int million = plot.scaled(MILLION);
    switch (this) {
      case ALONE, PAYLOADS_64K, PAYLOADS_256K, BATCHES -> {}
      case QUEUES -> plot.each(plot.scaled(100_000), i -> plot.keeper().enqueue("queue-" + i, "1"));
      case PRIORITIES ->
          plot.fill(
              QUEUE,
              million,
              i -> Plot.task().setPriority(Tour.PRIORITY + 1 + i * 7_919L % MILLION));
      case DELAYED ->
          plot.fill(QUEUE, million, i -> Plot.task().setDelayMs(Plot.FOR_EVER.toMillis() + i));
      case CANCELLED -> {
        plot.fill(QUEUE, million, i -> Plot.task().setId("cancelled-" + i));
        plot.each(million, i -> plot.keeper().cancel("cancelled-" + i));
      }
      case LOCKED -> {
        return lineUp(plot, plot.scaled(100_000));
      }
      case WAITERS -> {
        return new Waiters(plot, plot.scaled(30_000));
      }
      case HOLDER -> {
        plot.fill(QUEUE, held(), _ -> Plot.task());
        var _ =
            plot.zone()
                .openSession(Plot.DEVICE)
                .run()
                .claim(Duration.ZERO, Plot.claimOf(QUEUE, held()))
                .run();
      }
    }
    return Encore.NONE;
  }

  /** The encore passes the lock down the line. */
  private static Encore lineUp(Plot plot, int count) {
    plot.fill(QUEUE, count, i -> Plot.task().setId("locked-" + i).setLock("pallet"));
    ClaimedTask first = plot.keeper().claim(Duration.ZERO, Plot.claimOf(QUEUE, 1)).run().getFirst();
    return timings -> {
      ClaimedTask held = first;
      for (int i = 1; i < Math.min(count, 100); i++) {
        long startNanos = System.nanoTime();
        held = plot.keeper().complete(held, QUEUE).run().getFirst();
        timings.add("pass the lock", startNanos);
        WrongAnswer.unless(held.getId().equals("locked-" + i), "a lock passes in order");
      }
    };
  }
}
