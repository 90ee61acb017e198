package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Admits exchanges from any thread, and passes them to the client's {@link Courier}. */
public final class Engine {
  private static final Duration LONGEST_DEADLINE = Duration.ofDays(365);

  private final EventLoop loop;
  private final Semaphore room;
  private final int maxPending;
  private final Courier courier;

  public Engine(EventLoop loop, Settings settings) {
    this.loop = loop;
    this.maxPending = settings.maxPending;
    this.room = new Semaphore(maxPending);
    this.courier = new Courier(loop, settings, room::release);
    if (!loop.execute(courier::open)) {
      throw new IllegalStateException("the I/O threads have been closed");
    }
  }

  /** Returns when a deadline that is counted from now passes. */
  public static long dueAt(@Nullable Duration deadline) {
    return deadline != null && deadline.compareTo(LONGEST_DEADLINE) < 0
        ? EventLoop.now() + deadline.toMillis()
        : EventLoop.NEVER;
  }

  /** Starts an exchange, whose listener then hears exactly once. */
  public void submit(Exchange exchange, long dueAt) {
    exchange.deadline = dueAt;
    if (!room.tryAcquire()) {
      exchange.report(
          Replies.failure(
              ErrorCode.OVERLOADED,
              "this client has "
                  + maxPending
                  + " unanswered calls, so this one was not sent; wait for some, or raise"
                  + " maxPending"));
      return;
    }
    exchange.fate.onStarted(exchange.request());
    if (!loop.execute(() -> courier.start(exchange))) {
      room.release();
      exchange.reportNoAnswer(Courier.CLOSED);
    }
  }

  /** Brings an exchange's deadline forward to now. */
  public void cancel(Exchange exchange) {
    loop.execute(() -> courier.giveUp(exchange, "cancelled"));
  }

  public void close() {
    loop.execute(courier::close);
  }
}
