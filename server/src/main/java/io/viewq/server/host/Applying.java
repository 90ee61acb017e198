package io.viewq.server.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.TimerTask;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewq.dispatch.RequestMemory;
import io.viewq.server.config.Sizing;
import io.viewq.server.loop.Budget;
import io.viewq.server.loop.Workers;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * What a node's dispatchers share.
 *
 * @param waiting bounds the requests that no dispatcher has seen yet
 * @param admitted bounds those that the dispatchers have under way
 * @param deadlines has a thread that no disk can block; see {@link WatchedRequest}
 */
record Applying(
    Workers workers, Budget waiting, RequestMemory admitted, HashedWheelTimer deadlines) {
  private static final int DEADLINE_TICK_MILLIS = 50;

  Applying(Sizing sizing, int groups, Consumer<Throwable> failed) {
    this(
        new Workers("apply", sizing.applyThreads(), failed),
        new Budget(sizing.memory().arrivalBytes()),
        new RequestMemory(
            sizing.memory().requestBytes(),
            sizing.memory().assuredRequestBytes() / groups,
            sizing.memory().largeInFlightBytes()),
        newTimer(failed));
  }

  /** The timer would only log a task's failure. */
  private static HashedWheelTimer newTimer(Consumer<Throwable> failed) {
    return new HashedWheelTimer(
        new DefaultThreadFactory("deadlines", /* daemon= */ true),
        DEADLINE_TICK_MILLIS,
        MILLISECONDS) {
      @Override
      public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        TimerTask guarded =
            timeout -> {
              try {
                task.run(timeout);
              } catch (RuntimeException | Error e) {
                failed.accept(e);
              }
            };
        return super.newTimeout(guarded, delay, unit);
      }
    };
  }
}
