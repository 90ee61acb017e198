package io.viewq.simulator.cluster;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.CopyReached;
import io.viewq.simulator.observe.ReplicaId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reports what a standby's copy comes to hold, and gives its snapshots the disk's delays. */
final class ObservedCopy implements Application {
  private final SimulatedProcess process;
  private final World world;
  private final ReplicaId id;
  private final Application target;

  ObservedCopy(SimulatedProcess process, int group, Application target, Checkpoint saved) {
    this.process = process;
    this.world = process.node.world;
    this.id = new ReplicaId(process.node.id(), group);
    this.target = target;
    world.report(new CopyReached(id, CopyReached.By.START, saved));
  }

  @Override
  public void deliver(Delivery labelled) {
    world.report(new CopyReached(id, CopyReached.By.ENTRY, labelled.after()));
    List<ByteBuffer> messages = labelled.messages().stream().map(Labels::strip).toList();
    target.deliver(new Delivery(labelled.sender(), labelled.local(), messages, labelled.after()));
  }

  @Override
  public void viewChanged(View view, Checkpoint after) {
    world.report(new CopyReached(id, CopyReached.By.ENTRY, after));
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
    return target.snapshot().thenApplyAsync(snapshot -> snapshot, process.storing);
  }

  @Override
  public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
    return target.restore(checkpoint).thenApply(it -> new SlowRestore(it, checkpoint));
  }

  private CompletableFuture<Void> onDisk(Supplier<CompletableFuture<Void>> call) {
    return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, process.storing);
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
      world.report(new Observation.CopyWroteChunk(id, checkpoint));
      return onDisk(() -> restore.write(chunk));
    }

    @Override
    public CompletableFuture<Void> commit() {
      world.report(new CopyReached(id, CopyReached.By.SNAPSHOT, checkpoint));
      return onDisk(() -> restore.commit().thenRun(this::makeDurable));
    }

    private void makeDurable() {
      process.node.stores.beginFlush(id.group()).run();
    }

    @Override
    public void abandon() {
      world.trace().reach("copy: snapshot abandoned");
      process.storing.execute(restore::abandon);
    }
  }
}
