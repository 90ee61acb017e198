package io.viewq.node.standby;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.Snapshot;
import io.viewq.group.copy.CopySource;
import io.viewq.loop.Scheduler;
import io.viewq.node.directory.MapSource;
import io.viewq.storage.NodeDisk;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What a node's part in standbys is given.
 *
 * @param random makes a new generator at each call
 * @param replicas finds this node's replica of a group, if a copy may take from it
 * @param memoryBytes for the answers that this node's copies await
 */
public record StandbyContext(
    NodeId self,
    MapSource maps,
    Clock clock,
    Supplier<RandomGenerator> random,
    Scheduler ordering,
    StandbyMeans means,
    NodeDisk storage,
    IntFunction<Optional<Donor>> replicas,
    long memoryBytes) {

  /** A replica or a copy on this node, as another node's copy sees it. */
  public record Donor(
      CopySource source, boolean isSequencer, Supplier<CompletableFuture<Snapshot>> snapshot) {}
}
