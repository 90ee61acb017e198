package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.TimerTask;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.Consumer;

/** Runs alarms from a timer wheel. */
public final class AlarmThread implements Alarms, AutoCloseable {
  private static final int TICK_MILLIS = 50;

  private final HashedWheelTimer wheel;
  private final Consumer<Throwable> failed;

  public AlarmThread(String name, Consumer<Throwable> failed) {
    this.failed = failed;
    this.wheel =
        new HashedWheelTimer(
            new DefaultThreadFactory(name, /* daemon= */ true), TICK_MILLIS, MILLISECONDS);
  }

  /** The wheel would start at the first alarm, and never work again if it then got no thread. */
  public void start() {
    wheel.start();
  }

  @Override
  public Alarm set(long delayMillis, Runnable task) {
    return new WheelAlarm(delayMillis, task);
  }

  @Override
  public void close() {
    var _ = wheel.stop();
  }

  private final class WheelAlarm implements Alarm, TimerTask {
    private final Runnable task;
    private final Timeout timeout;

    WheelAlarm(long delayMillis, Runnable task) {
      this.task = task;
      this.timeout = wheel.newTimeout(this, delayMillis, MILLISECONDS);
    }

    @Override
    public void cancel() {
      timeout.cancel();
    }

    /** The wheel would only log a task's failure. */
    @Override
    public void run(Timeout expired) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        failed.accept(e);
      }
    }
  }
}
