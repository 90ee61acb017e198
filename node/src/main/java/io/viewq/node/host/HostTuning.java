package io.viewq.node.host;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.group.EntryMemory;
import io.viewq.group.Tuning;
import io.viewq.state.DispatchConfig;

/**
 * A host's sizes and intervals. The simulator draws small ones, so that rare paths are common.
 *
 * @param memory has the shares for requests
 * @param entries what the replicas share for their entries
 * @param unsyncedBytes with so much waiting for the disk, the data links are not read
 * @param rowBytes what the dispatchers share for their caches
 * @param transferSlots snapshots being received at once; a rebuilt node's other groups wait
 * @param checkpointMillis the longest time between two checkpoints
 */
public record HostTuning(
    MemoryPlan memory,
    EntryMemory entries,
    long unsyncedBytes,
    long rowBytes,
    Tuning replicas,
    Dispatchers dispatchers,
    int transferSlots,
    int checkpointMillis) {
  private static final int TRANSFER_SLOTS = 4;
  private static final int CHECKPOINT_MILLIS = 5_000;

  /** Configures each dispatcher that starts. */
  public interface Dispatchers {
    DispatchConfig configOf(int group, long cacheBytes);
  }

  /** Returns a real node's. */
  public static HostTuning of(ClusterConfig cluster, MemoryPlan memory) {
    return new HostTuning(
        memory,
        new EntryMemory(memory.tailBytes(), memory.deliveryBytes(), memory.peerReadBytes()),
        memory.unsyncedBytes(),
        memory.rowBytes(),
        Tuning.DEFAULT,
        cluster::dispatchOf,
        TRANSFER_SLOTS,
        CHECKPOINT_MILLIS);
  }
}
