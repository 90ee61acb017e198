package io.viewq.storage.store;

import io.viewq.group.Checkpoint;
import io.viewq.rows.Changes;
import io.viewq.storage.disk.CopyRoom.Purpose;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Makes the store of a new group, the child, from that of a running one. For any thread. */
public interface Forks {
  /**
   * Reserves room and begins to copy the parent's rows, unless that has begun, and keeps the copy
   * level from then on. The copy is lost in a restart, when a snapshot replaces the parent's rows,
   * and if the disk has no room for it.
   *
   * @return whether the copy is level
   */
  boolean prepare(int parent, int child, Purpose purpose);

  /** Prepares a fork of one of the node's own groups. */
  default boolean prepare(int parent, int child) {
    return prepare(parent, child, Purpose.SPLIT);
  }

  /** Whether that copy has got its room, and has begun. */
  boolean isCopying(int parent, int child);

  /** Counts the tries that have found no room since one succeeded. They are a minute apart. */
  int failedCopies(int parent, int child);

  /** Deletes such a copy, unless it is being forked, and forgets the tries that failed. */
  void discard(int parent, int child);

  /**
   * Says that other nodes have the child. A fork that is under way may then end with an empty
   * child, if the rest of its copy would leave the disk low.
   */
  void waive(int parent, int child);

  /**
   * Has the parent's next write at the position of {@code first} also create the child, in the same
   * atomic step. So no crash leaves a parent that is past that position without its child. What has
   * not been copied by then is copied first, and the parent's later writes wait for that. So do not
   * fork before the copy {@link #isCopying}.
   *
   * <p>Nothing may use the child's store meanwhile, and it must be empty.
   *
   * @param first the child's checkpoint
   * @param differences adds what the child has otherwise than the parent, during this call
   * @return completes once both stores are durable
   */
  CompletableFuture<Void> fork(
      int parent, int child, Checkpoint first, Consumer<Changes> differences);
}
