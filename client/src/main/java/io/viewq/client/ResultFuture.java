package io.viewq.client;

import io.viewq.client.io.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future, and those derived from it, for which an I/O thread cannot wait. */
class ResultFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  static void refuseIoThread() {
    if (EventLoop.isAnyLoopThread()) {
      throw new IllegalStateException(
          "an I/O thread must not wait for a call; chain to start(), or use another thread");
    }
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
    return new ResultFuture<>();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkMayWait();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkMayWait();
    return super.get(timeout, unit);
  }

  @Override
  public T join() {
    checkMayWait();
    return super.join();
  }

  private void checkMayWait() {
    if (!isDone()) {
      refuseIoThread();
    }
  }
}
