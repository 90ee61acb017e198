package io.viewq.dispatch;

import io.viewq.dispatch.store.Store;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Delivery;
import io.viewq.group.Group;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One replica of one group's task service. It owns no thread, socket, file or clock: a host feeds
 * it events, all on one thread, and calls {@link #drain} after each run of them.
 */
public final class Dispatcher implements Application {
  /** How often the host calls {@link #tick}. */
  public static final int TICK_MILLIS = 50;

  /**
   * Resumes from the store's checkpoint.
   *
   * @param thread runs a task on the dispatcher's thread, later, and then {@link #drain}
   */
  public Dispatcher(
      DispatchConfig config, Store store, Group group, Clock clock, Executor thread) {}

  /**
   * Takes any request for one of this group's zones. Unless the caller leaves, it gets one reply
   * within its {@code wait_ms} and 4 seconds.
   */
  public void submit(ValidRequest request, Caller caller) {}

  /** Runs the timers. */
  public void tick() {}

  /** Acts on the events since the last call, in batches. */
  public void drain() {}

  /** Sets whether enqueues are refused for lack of disk space. */
  public void setDiskLow(boolean diskLow) {}

  /**
   * Writes all cached changes to the store. Once the host has made the store durable, it passes the
   * checkpoint to {@link Group#saved}.
   */
  public Checkpoint writeBack() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deliver(Delivery delivery) {}

  @Override
  public void viewChanged(View view, Checkpoint after) {}

  @Override
  public void barrierPassed(long barrier) {}

  @Override
  public void statusChanged(Status status) {}

  @Override
  public CompletableFuture<Snapshot> snapshot() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
    throw new UnsupportedOperationException();
  }
}
