package io.viewq.loop;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a loop look at its sockets only as often as its {@link ReadInterval} says. Its tasks, such as
 * the sending of replies, never wait. Nor do its timers, and the sockets are read before each, as
 * they are on any loop.
 */
final class PacedSockets implements IoHandler {
  private final IoHandler sockets;
  private final LongSupplier nanosToNextRead;
  private @Nullable Wakeups wakeups;
  private long nextReadNanos = System.nanoTime();
  private volatile @Nullable Thread parked;

  PacedSockets(IoHandler sockets, LongSupplier nanosToNextRead) {
    this.sockets = sockets;
    this.nanosToNextRead = nanosToNextRead;
  }

  @Override
  public void initialize() {
    wakeups = Wakeups.ofThisThread();
    sockets.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    Wakeups owed = requireNonNull(wakeups);
    owed.flush();
    if (!awaitNextRead(context)) {
      return 0;
    }
    nextReadNanos = System.nanoTime() + nanosToNextRead.getAsLong();
    int ready = sockets.run(context);
    owed.flush();
    return ready;
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(parked);
    sockets.wakeup();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return sockets.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return sockets.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    sockets.prepareToDestroy();
  }

  @Override
  public void destroy() {
    sockets.destroy();
  }

  /** Returns false if a task has come first. */
  private boolean awaitNextRead(IoHandlerContext context) {
    parked = Thread.currentThread(); // Set before the check: a task that is added after it sees it.
    long leftNanos = nanosLeft(context);
    if (leftNanos > 0 && context.canBlock()) {
      LockSupport.parkNanos(leftNanos);
      leftNanos = nanosLeft(context);
    }
    parked = null;
    return leftNanos <= 0;
  }

  private long nanosLeft(IoHandlerContext context) {
    return Math.min(nextReadNanos - System.nanoTime(), context.delayNanos(System.nanoTime()));
  }
}
