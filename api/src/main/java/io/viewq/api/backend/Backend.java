package io.viewq.api.backend;

import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.log.Mark;
import io.viewq.loop.SystemClock;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.service.Call;
import io.viewq.service.Caller;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.levels.Program;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** The node as its client ports see it. Any thread may call it, and no call blocks. */
public interface Backend {
  /**
   * One of this node's replicas, with the last few views that it has seen as they happened.
   *
   * @param logEnd absent if it holds nothing of the group
   */
  record ReplicaState(
      int group,
      Status status,
      Checkpoint delivered,
      Optional<Mark> logEnd,
      List<SeenView> recent,
      boolean isQuarantined,
      Awaited awaited) {
    public ReplicaState(
        int group,
        Status status,
        Checkpoint delivered,
        Optional<Mark> logEnd,
        List<SeenView> recent) {
      this(group, status, delivered, logEnd, recent, /* isQuarantined= */ false, Awaited.OTHER);
    }

    public ReplicaState withQuarantine(boolean holds) {
      return new ReplicaState(group, status, delivered, logEnd, recent, holds, awaited);
    }

    public ReplicaState awaiting(Awaited what) {
      return new ReplicaState(group, status, delivered, logEnd, recent, isQuarantined, what);
    }
  }

  /** A view, and when it was installed by this node's wall clock. */
  record SeenView(View view, long wallMillis) {}

  /** Queues with their zones' names, and whether they are all that were asked for. */
  record Queues(List<QueueInfo> queues, boolean isWhole) {}

  /**
   * Serves a request for any zone, here or through a node that can. Unless the caller leaves, it
   * gets one reply within its {@code wait_ms} and 5 seconds. One thread's requests keep their
   * order.
   */
  void submit(ValidRequest request, Caller caller);

  /** Like {@link #submit}, but only the group that a search names answers it. */
  default void submitToGroup(ValidRequest search, Caller caller) {
    submit(search, caller);
  }

  /**
   * Whether a request of that size is worth decoding. It is not if {@link #submit} would refuse it
   * for its size, since decoding takes several times as much memory.
   */
  default boolean mayAdmit(int requestBytes) {
    return true;
  }

  /** Returns where the ports report the holders' commands that they have yet to answer. */
  default HolderWaits holderWaits() {
    return new HolderWaits(new SystemClock(), () -> ZoneTable.of(1));
  }

  /** Returns the nodes and the placement of groups, with the sequencers known here. */
  ClusterMap clusterMap();

  /** Returns that map's version. Every HTTP response has it, so a node finds it without the map. */
  default long mapVersion() {
    return clusterMap().getVersion();
  }

  /** Returns the number of the node that sequences the zone's group, or 0 if that is unknown. */
  int sequencerOf(String zone);

  /** The same for the zone of a call that has been answered. */
  default int sequencerOf(Call answered) {
    return sequencerOf(answered.request().zone());
  }

  /** Returns this node's replicas, by ascending group. */
  CompletableFuture<List<ReplicaState>> replicas();

  /**
   * Reads a bounded number of the queues in the groups that this node sequences, within two
   * seconds. It never fails.
   */
  default CompletableFuture<Queues> sequencedQueues(ZonePrefix zonePrefix) {
    return CompletableFuture.completedFuture(new Queues(List.of(), true));
  }

  /**
   * Tries the disk, for a second at most. Returns why groups should not depend on this node, though
   * its replicas may be ready.
   */
  default CompletableFuture<Optional<String>> findTrouble() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Returns the nodes that share a group with this one, and that it does not trust just now. */
  default List<NodeId> suspected() {
    return List.of();
  }

  /** Whether the node of that number is a neighbour that seems silent or slow from here. */
  default boolean isDoubted(int node) {
    return false;
  }

  /** Adds one that hears, on any thread, the number of each node that becomes doubted. */
  default void onDoubt(IntConsumer listener) {}

  /** Says why no group may move to this node, and what to do about it. */
  default Optional<String> arrivalObstacle() {
    return Optional.empty();
  }

  default NodeVersion version() {
    Program program = Program.CURRENT;
    return new NodeVersion(program.version(), program.highestLevel(), program.highestLevel(), 0);
  }

  /** Measures the data disk. It may block for a moment. */
  default DiskUse diskUse() {
    return new DiskUse(0, Map.of());
  }

  /** Whether a load balancer should send requests here: some of them can be served. */
  default boolean isServing() {
    return isReady();
  }

  /** Whether every replica here is ready, and the node is not shutting down. */
  boolean isReady();

  /** Vouches for the disks of groups that are waiting here, within a few seconds. */
  CompletableFuture<RecoveryResult> recover(RecoveryOrder order);

  /**
   * Freezes this node's replica of a group, with all that was acknowledged before this call. It
   * fails with a message for the operator if there is none, or if it cannot serve a read.
   */
  CompletableFuture<Snapshot> backUp(int group, Optional<Bearer> bearer);

  /** Returns the copies that this node keeps for other sites' standbys. */
  default List<CopyState> copies() {
    return List.of();
  }

  /**
   * Freezes one of those. It fails with a message for the operator if there is no whole one.
   *
   * @param mustBeCurrent whether it must have all that was acknowledged before this call
   */
  default CompletableFuture<FrozenCopy> backUpCopy(int group, boolean mustBeCurrent) {
    return CompletableFuture.failedFuture(new IllegalStateException("This node keeps no copies."));
  }

  /** Counts the splits that this node's replica of the group, and its ancestors, have applied. */
  default int splitsOf(int group) {
    return 0;
  }

  /** Returns the level that this node's replica of the group has reached. */
  default int levelOf(int group) {
    return Program.CURRENT.highestLevel();
  }

  Administration administration();
}
