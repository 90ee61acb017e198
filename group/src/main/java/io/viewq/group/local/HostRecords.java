package io.viewq.group.local;

import io.viewq.group.Era;
import io.viewq.group.NodeId;
import io.viewq.group.Snapshot;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * What a replica tells its host to remember outside the replica's disk. The replica calls these
 * methods on its own thread, unless they say otherwise, and may repeat a call.
 */
public interface HostRecords {

  /** For a host that has nothing but its disk. */
  HostRecords NONE =
      new HostRecords() {
        @Override
        public void admitted() {}

        @Override
        public CompletableFuture<Void> founded() {
          return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<Void> setAside(Snapshot state, List<byte[]> undelivered) {
          return CompletableFuture.completedFuture(null);
        }
      };

  /**
   * Says that this incarnation is about to become a voter. From now on, no other disk of the node
   * may come back as one.
   */
  void admitted();

  /**
   * Asks for an era that no other replica will begin. The replica asks again after a failure, whose
   * message tells an operator what it waits for.
   */
  default CompletableFuture<Era> newEra(Era.Request request) {
    return CompletableFuture.completedFuture(request.ungranted());
  }

  /** Whether it gives one for {@link Era.Purpose#ORDINARY} too, granted or not. */
  default boolean givesOrdinaryEras() {
    return false;
  }

  /**
   * Returns how far the wall clock was ahead of {@link io.viewq.group.Checkpoint#elapsedMillis}, if
   * the state on which the replica starts says so. It is asked once, before any delivery.
   */
  default OptionalLong storedWallLeadMillis() {
    return OptionalLong.empty();
  }

  /** Says that this replica differs from those, and that neither side is outvoted. */
  default void tied(List<NodeId> opponents) {}

  /**
   * Says that the group has been founded. The replica delivers nothing more until the future is
   * complete, so that no client gets an answer from a group that empty disks could found again.
   */
  CompletableFuture<Void> founded();

  /**
   * Keeps a durable copy of a history that a recovery has outranked. The replica discards nothing
   * until that has succeeded, and closes the snapshot. Any thread may call it.
   *
   * @param undelivered the log's entries after the snapshot's checkpoint
   */
  CompletableFuture<Void> setAside(Snapshot state, List<byte[]> undelivered);

  /**
   * Like {@link #setAside}, for a recovery that this replica leads, and that goes on from the
   * snapshot. Clients may have been told of the entries, so a person should hear what they did.
   */
  default CompletableFuture<Void> leaveOut(Snapshot state, List<byte[]> entries) {
    return setAside(state, entries);
  }
}
