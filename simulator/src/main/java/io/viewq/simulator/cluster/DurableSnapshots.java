package io.viewq.simulator.cluster;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Makes a snapshot durable as it is committed, which a real store does by itself. */
record DurableSnapshots(Application target, Stores stores, int group) implements Application {
  @Override
  public void deliver(Delivery delivery) {
    target.deliver(delivery);
  }

  @Override
  public Optional<byte[]> firstMessage(long timeMillis, long elapsedMillis) {
    return target.firstMessage(timeMillis, elapsedMillis);
  }

  @Override
  public boolean canTake(ByteBuffer message) {
    return target.canTake(message);
  }

  @Override
  public byte[] backdate(ByteBuffer message, long lostMillis) {
    return target.backdate(message, lostMillis);
  }

  @Override
  public boolean isOutdated(ByteBuffer message) {
    return target.isOutdated(message);
  }

  @Override
  public boolean mayCompress(ByteBuffer message) {
    return target.mayCompress(message);
  }

  @Override
  public void viewChanged(View view, Checkpoint after) {
    target.viewChanged(view, after);
  }

  @Override
  public void barrierPassed(long barrier) {
    target.barrierPassed(barrier);
  }

  @Override
  public void statusChanged(Status status) {
    target.statusChanged(status);
  }

  @Override
  public CompletableFuture<Snapshot> snapshot() {
    return target.snapshot();
  }

  @Override
  public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
    return target.restore(checkpoint).thenApply(this::durable);
  }

  private Restore durable(Restore restore) {
    return new Restore() {
      @Override
      public CompletableFuture<Void> write(byte[] chunk) {
        return restore.write(chunk);
      }

      @Override
      public CompletableFuture<Void> commit() {
        return restore.commit().thenRun(() -> stores.beginFlush(group).run());
      }

      @Override
      public void abandon() {
        restore.abandon();
      }
    };
  }
}
