package io.viewq.simulator.cluster;

import io.viewq.group.Snapshot;
import io.viewq.group.local.HostRecords;
import io.viewq.simulator.observe.Observation.SetAside;
import io.viewq.simulator.observe.ReplicaId;
import io.viewq.storage.disk.DiskFullException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a node keeps of one group outside its data directory. Recording a founding takes a sync. */
final class SimulatedRecords implements HostRecords {
  private final NodeProcess process;
  private final int group;

  SimulatedRecords(NodeProcess process, int group) {
    this.process = process;
    this.group = group;
  }

  @Override
  public void admitted() {
    process.directory.admissions().add(group);
  }

  @Override
  public CompletableFuture<Void> founded() {
    if (process.node.hasSeenFounded(group)) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> recorded = new CompletableFuture<>();
    process.storing.execute(
        () -> {
          process.node.recordFounded(group);
          recorded.complete(null);
        });
    return recorded;
  }

  @Override
  public CompletableFuture<Void> setAside(Snapshot state, List<byte[]> undelivered) {
    CompletableFuture<Void> copied = new CompletableFuture<>();
    process.storing.execute(
        () -> {
          if (process.node.canSetAside) {
            long index = state.checkpoint().index() + undelivered.size();
            process.node.world.report(new SetAside(new ReplicaId(process.node.id(), group), index));
            copied.complete(null);
          } else {
            copied.completeExceptionally(new DiskFullException("the copy"));
          }
        });
    return copied;
  }
}
