package io.viewq.simulator.cluster;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.rows.Cursor;
import io.viewq.rows.ReadableSnapshot;
import io.viewq.rows.Table;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.MessageId;
import io.viewq.simulator.observe.Observation.BarrierPassed;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Installed;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Observation.StatusChanged;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.ReplicaId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports a replica's calls as it makes them, and gives its state transfers the disk's delays. */
final class ObservedApplication implements Application {
  private final SimulatedProcess process;
  private final World world;
  private final ReplicaId id;
  private final Application target;
  private Status status = Status.STARTING;
  private Checkpoint delivered;

  ObservedApplication(
      SimulatedProcess process, ReplicaId id, Application target, Checkpoint saved) {
    this.process = process;
    this.world = process.node.world;
    this.id = id;
    this.target = target;
    this.delivered = saved;
  }

  Status status() {
    return status;
  }

  Checkpoint delivered() {
    return delivered;
  }

  @Override
  public void deliver(Delivery labelled) {
    delivered = labelled.after();
    List<MessageId> labels = labelled.messages().stream().map(Labels::read).toList();
    world.report(new Delivered(id, labelled.sender(), labels, delivered));
    List<ByteBuffer> messages = labelled.messages().stream().map(Labels::strip).toList();
    Delivery delivery = new Delivery(labelled.sender(), labelled.local(), messages, delivered);
    target.deliver(delivery);
  }

  @Override
  public byte[] backdate(ByteBuffer labelled, long lostMillis) {
    return Labels.attach(
        Labels.read(labelled), target.backdate(Labels.strip(labelled), lostMillis));
  }

  @Override
  public Optional<byte[]> firstMessage(long timeMillis, long elapsedMillis) {
    return target.firstMessage(timeMillis, elapsedMillis).map(this::labelFirst);
  }

  private byte[] labelFirst(byte[] message) {
    MessageId label = MessageId.firstOfEpoch(world.scheduler().nowMillis());
    world.report(new Multicast(id, label));
    return Labels.attach(label, message);
  }

  @Override
  public boolean canTake(ByteBuffer labelled) {
    return target.canTake(Labels.strip(labelled));
  }

  @Override
  public boolean mayCompress(ByteBuffer labelled) {
    return target.mayCompress(Labels.strip(labelled));
  }

  @Override
  public boolean isOutdated(ByteBuffer labelled) {
    return target.isOutdated(Labels.strip(labelled));
  }

  @Override
  public void viewChanged(View view, Checkpoint after) {
    delivered = after;
    world.report(new ViewDelivered(id, view, after));
    target.viewChanged(view, after);
  }

  @Override
  public void barrierPassed(long barrier) {
    world.report(new BarrierPassed(id, barrier));
    target.barrierPassed(barrier);
  }

  @Override
  public void statusChanged(Status changed) {
    status = changed;
    world.report(new StatusChanged(id, changed));
    target.statusChanged(changed);
  }

  @Override
  public CompletableFuture<Snapshot> snapshot() {
    world.trace().reach("snapshot taken");
    return mustSucceed(process.ordering, target.snapshot().thenApply(SlowSnapshot::new));
  }

  @Override
  public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
    return mustSucceed(
        process.ordering,
        target.restore(checkpoint).thenApply(it -> new SlowRestore(it, checkpoint)));
  }

  /** Nothing here makes a future fail, so one that does ends the run and is not swallowed. */
  private static <T> CompletableFuture<T> mustSucceed(Lane lane, CompletableFuture<T> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    BiConsumer<T, @Nullable Throwable> finish =
        (value, failure) ->
            lane.execute(
                () -> {
                  if (failure != null) {
                    throw new IllegalStateException("a state transfer failed", failure);
                  }
                  result.complete(value);
                });
    var _ = step.whenComplete(finish);
    return result;
  }

  private <T> CompletableFuture<T> onDisk(Supplier<CompletableFuture<T>> call) {
    Lane lane = process.storing;
    return mustSucceed(
        lane, CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, lane));
  }

  private final class SlowSnapshot implements ReadableSnapshot {
    private final Snapshot snapshot;

    SlowSnapshot(Snapshot snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public Checkpoint checkpoint() {
      return snapshot.checkpoint();
    }

    @Override
    public CompletableFuture<Optional<byte[]>> next() {
      return onDisk(snapshot::next);
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return ((ReadableSnapshot) snapshot).get(table, key);
    }

    @Override
    public Cursor scan(Table table, byte[] from, byte[] to) {
      return ((ReadableSnapshot) snapshot).scan(table, from, to);
    }

    @Override
    public void close() {
      process.storing.execute(snapshot::close);
    }
  }

  private final class SlowRestore implements Restore {
    private final Restore restore;
    private final Checkpoint checkpoint;

    SlowRestore(Restore restore, Checkpoint checkpoint) {
      this.restore = restore;
      this.checkpoint = checkpoint;
    }

    @Override
    public CompletableFuture<Void> write(byte[] chunk) {
      return onDisk(() -> restore.write(chunk));
    }

    @Override
    public CompletableFuture<Void> commit() {
      delivered = checkpoint;
      world.report(new Installing(id, checkpoint));
      CompletableFuture<Void> committed = onDisk(() -> restore.commit().thenRun(this::makeDurable));
      // The replica may give up multicasts until it has heard of this, which it does first.
      CompletableFuture<Void> heard = new CompletableFuture<>();
      var _ =
          committed.thenRun(
              () -> {
                heard.complete(null);
                process.ordering.execute(() -> world.report(new Installed(id)));
              });
      return heard;
    }

    private void makeDurable() {
      process.node.stores.beginFlush(id.group()).run();
    }

    @Override
    public void abandon() {
      world.trace().reach("snapshot abandoned");
      process.storing.execute(restore::abandon);
    }
  }
}
