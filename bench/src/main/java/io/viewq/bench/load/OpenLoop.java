package io.viewq.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.viewq.bench.load.Queues.Session;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.HdrHistogram.Recorder;

/**
 * Enqueues and claims arrive at random, each at a third of the rate, and a completion follows each
 * claim. A claim is timed from when it was due, so waiting for a free session counts.
 */
public final class OpenLoop {
  private static final int SESSIONS_PER_QUEUE = 64;
  private static final int BACKLOG_PER_SESSION = 32;
  private static final int IDLE_MILLIS = 500;

  private final Load load;
  private final double meanGapNanos;
  private final Recorder claimMicros = new Recorder(3);
  private final SplittableRandom random = new SplittableRandom(1);

  /** The times at which enqueues are due, for each queue, and then likewise for claims. */
  private final List<BlockingQueue<Long>> lanes = new ArrayList<>();

  private OpenLoop(Queues queues, int queueCount, int rate) {
    load = new Load(queues);
    meanGapNanos = 1e9 / (rate * 2.0 / 3);
    for (int lane = 0; lane < 2 * queueCount; lane++) {
      // Bounded by the run: a system that falls behind leaves its arrivals here.
      lanes.add(new LinkedBlockingQueue<>());
    }
  }

  public static Result run(Queues queues, int queueCount, int rate, Timing timing)
      throws Exception {
    OpenLoop loop = new OpenLoop(queues, queueCount, rate);
    List<Session> sessions = loop.load.open(queueCount * SESSIONS_PER_QUEUE, queueCount);
    loop.fill(sessions);
    for (int i = 0; i < sessions.size(); i++) {
      boolean claims = i / queueCount >= SESSIONS_PER_QUEUE / 3;
      loop.serve(sessions.get(i), i % queueCount + (claims ? queueCount : 0), claims);
    }
    long dueNanos = loop.offer(System.nanoTime(), timing.warmup());
    loop.claimMicros.reset();
    Load.Mark start = loop.load.mark();
    loop.offer(dueNanos, timing.measured());
    return loop.load.finish(start, loop.claimMicros.getIntervalHistogram());
  }

  private void fill(List<Session> sessions) throws Exception {
    List<Callable<Session>> fills = new ArrayList<>();
    for (Session session : sessions) {
      fills.add(
          () -> {
            for (int i = 0; i < BACKLOG_PER_SESSION; i++) {
              load.enqueue(session);
            }
            return session;
          });
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Session> filled : threads.invokeAll(fills)) {
        var _ = filled.get();
      }
    }
  }

  private void serve(Session session, int lane, boolean claims) {
    load.repeat(
        () -> {
          Long dueNanos = lanes.get(lane).poll(IDLE_MILLIS, MILLISECONDS);
          if (dueNanos != null && !claims) {
            load.enqueue(session);
          } else if (dueNanos != null && load.claim(session)) {
            claimMicros.recordValue(NANOSECONDS.toMicros(System.nanoTime() - dueNanos));
            load.complete(session);
          }
        });
  }

  /** Returns when the next arrival is due. */
  private long offer(long firstNanos, Duration length) {
    long dueNanos = firstNanos;
    while (dueNanos - firstNanos < length.toNanos()) {
      while (System.nanoTime() - dueNanos < 0) {
        Thread.onSpinWait();
      }
      lanes.get(random.nextInt(lanes.size())).add(dueNanos);
      dueNanos += (long) (random.nextExponential() * meanGapNanos);
    }
    return dueNanos;
  }
}
