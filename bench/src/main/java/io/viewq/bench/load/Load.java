package io.viewq.bench.load;

import io.viewq.bench.load.Queues.Session;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;

/** The clients of one run: it counts what is confirmed, and checks what is claimed. */
final class Load {
  /** Each has a bit that says whether it was claimed. */
  private static final int MOST_TASKS = 1 << 28;

  private static final int OPENING_THREADS = 16;

  interface Step {
    void take() throws Exception;
  }

  /** The counts at one moment. */
  record Mark(long nanos, long confirmed, Duration serverCpu) {}

  private final Queues queues;
  private final AtomicLong tasks = new AtomicLong();
  private final AtomicLongArray claimed = new AtomicLongArray(MOST_TASKS / Long.SIZE);
  private final LongAdder confirmed = new LongAdder();
  private final LongAdder errors = new LongAdder();
  private final LongAdder wrongClaims = new LongAdder();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isRunning = true;

  Load(Queues queues) {
    this.queues = queues;
  }

  /** Session i uses queue i % queueCount. Each queue's sessions are spread over all connections. */
  List<Session> open(int count, int queueCount) throws InterruptedException, ExecutionException {
    List<Callable<Session>> opens = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int queue = i % queueCount;
      int connection = (i / queueCount + queue) % Queues.CONNECTIONS;
      opens.add(() -> queues.open(queue, connection));
    }
    List<Session> sessions = new ArrayList<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(OPENING_THREADS)) {
      for (Future<Session> opened : pool.invokeAll(opens)) {
        sessions.add(opened.get());
      }
    }
    return sessions;
  }

  /** Takes the step again and again on a thread of its own, until {@link #finish}. */
  void repeat(Step step) {
    threads.add(
        Thread.startVirtualThread(
            () -> {
              while (isRunning) {
                try {
                  step.take();
                } catch (Exception _) {
                  errors.increment();
                }
              }
            }));
  }

  void enqueue(Session session) throws Exception {
    session.enqueue(tasks.getAndIncrement());
    confirmed.increment();
  }

  /** Returns whether there was a task. A claim that finds none is not counted. */
  boolean claim(Session session) throws Exception {
    long task = session.claim();
    if (task == Session.NO_TASK) {
      return false;
    }
    if (task < 0 || task >= tasks.get() || !isFirstClaim(task)) {
      wrongClaims.increment();
    }
    confirmed.increment();
    return true;
  }

  private boolean isFirstClaim(long task) {
    long bit = 1L << (task % Long.SIZE);
    return (claimed.getAndAccumulate((int) (task / Long.SIZE), bit, (a, b) -> a | b) & bit) == 0;
  }

  void complete(Session session) throws Exception {
    session.complete();
    if (queues.confirmsCompletions()) {
      confirmed.increment();
    }
  }

  Mark mark() throws IOException {
    return new Mark(System.nanoTime(), confirmed.sum(), queues.serverCpu());
  }

  /** Stops the clients, and returns the figures from the mark until now. */
  Result finish(Mark from, Histogram claimMicros) throws IOException, InterruptedException {
    Mark to = mark();
    isRunning = false;
    long deadlineNanos = System.nanoTime() + Queues.TIMEOUT.toNanos();
    for (Thread thread : threads) {
      var _ = thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
    double operations = (double) (to.confirmed - from.confirmed);
    boolean isTimed = claimMicros.getTotalCount() > 0;
    return new Result(
        operations * 1e9 / (to.nanos - from.nanos),
        to.serverCpu.minus(from.serverCpu).toMillis() * 1e3 / operations,
        isTimed ? claimMicros.getValueAtPercentile(50) / 1e3 : Double.NaN,
        isTimed ? claimMicros.getValueAtPercentile(99) / 1e3 : Double.NaN,
        errors.sum(),
        wrongClaims.sum());
  }
}
