package io.viewq.server.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.dispatch.Dispatcher;
import io.viewq.dispatch.RequestMemory;
import io.viewq.server.loop.Agenda;
import io.viewq.server.loop.Budget;
import io.viewq.server.loop.Outbox;
import io.viewq.server.loop.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Runs some of the node's dispatchers, and so their stores. In each pass, what their groups have
 * delivered comes before new requests, which are refused when too many wait.
 */
final class ApplyThread implements Executor, AutoCloseable {
  private static final long WAITING_BYTES = 32 << 20;
  private static final int REQUESTS_PER_PASS = 1024;
  private static final int EVENTS_PER_PASS = 64;
  private static final long TICK_NANOS = MILLISECONDS.toNanos(Dispatcher.TICK_MILLIS);

  /** A client's request on its way to a dispatcher. */
  interface Admission extends Runnable {
    int bytes();
  }

  // Bounded by the replicas, which deliver only a window ahead of what has been applied.
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final Queue<Admission> requests = new ConcurrentLinkedQueue<>();
  private final Budget waiting = new Budget(WAITING_BYTES);
  private final AtomicBoolean isAsleep = new AtomicBoolean();
  private final AtomicLong steps = new AtomicLong();
  private final Agenda work = new Agenda();
  private final Agenda output = new Agenda();
  private final List<Runnable> tickers = new ArrayList<>();
  private final RequestMemory requestMemory;
  private final Outbox inbound;
  private final Outbox outbound;
  private final Thread thread;
  private volatile boolean isClosed;

  ApplyThread(
      String name,
      OrderingThread ordering,
      RequestMemory requestMemory,
      Consumer<Throwable> failed) {
    this.requestMemory = requestMemory;
    thread = Threads.create(name, this::run, failed);
    inbound = new Outbox(ordering.loop().output(), this);
    outbound = new Outbox(output, ordering.loop());
  }

  /** Returns where the ordering thread puts its calls to this one. */
  Outbox inbound() {
    return inbound;
  }

  /** Returns where this thread puts its calls to the ordering thread. */
  Outbox outbound() {
    return outbound;
  }

  RequestMemory requestMemory() {
    return requestMemory;
  }

  Agenda work() {
    return work;
  }

  /** Call it before {@link #start}. */
  void onTick(Runnable ticker) {
    tickers.add(ticker);
  }

  void start() {
    thread.start();
  }

  /** Counts the steps taken. Even an idle thread takes one at each tick. */
  long progress() {
    return steps.get();
  }

  /** Notes a step that is part of a long event, so that a busy thread does not look stuck. */
  void step() {
    steps.lazySet(steps.get() + 1);
  }

  @Override
  public void execute(Runnable event) {
    events.add(event);
    wake();
  }

  /** Queues a request, or returns false if this thread is too far behind. For any thread. */
  boolean offer(Admission request) {
    if (!waiting.tryTake(request.bytes())) {
      return false;
    }
    requests.add(request);
    wake();
    return true;
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    Threads.join(thread);
  }

  private void wake() {
    if (isAsleep.get() && isAsleep.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  private void run() {
    long nextTickNanos = System.nanoTime();
    while (!isClosed) {
      runEvents();
      admitRequests();
      if (System.nanoTime() - nextTickNanos >= 0) {
        nextTickNanos = System.nanoTime() + TICK_NANOS;
        tickers.forEach(Runnable::run);
      }
      work.run();
      output.run();
      step();
      sleepUntil(nextTickNanos);
    }
  }

  private void runEvents() {
    Runnable event;
    for (int i = 0; i < EVENTS_PER_PASS && (event = events.poll()) != null; i++) {
      event.run();
    }
  }

  private void admitRequests() {
    long bytes = 0;
    Admission request;
    for (int i = 0; i < REQUESTS_PER_PASS && (request = requests.poll()) != null; i++) {
      bytes += request.bytes();
      request.run();
    }
    waiting.giveBack(bytes);
  }

  private void sleepUntil(long deadlineNanos) {
    // Set before the queues are checked: whoever adds to them after that check sees it, and wakes.
    isAsleep.set(true);
    if (events.isEmpty() && requests.isEmpty()) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
    isAsleep.set(false);
  }
}
