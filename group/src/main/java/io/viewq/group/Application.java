package io.viewq.group;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The replicated state machine on top of a group. Every member's application gets the same calls of
 * {@link #deliver} and {@link #viewChanged} in the same order.
 *
 * <p>A host may carry the calls to another thread, provided that it keeps their order. Futures may
 * be completed on any thread.
 */
public interface Application {
  /** Delivers messages that a majority holds on disk. Follow up with {@link Group#applied}. */
  void deliver(Delivery delivery);

  /**
   * Says whether {@link #deliver} could take a message that another member sent. The sequencer
   * orders none that it could not. It is asked on the replica's thread, and must not look at the
   * state or move the buffer.
   */
  default boolean canTake(ByteBuffer message) {
    return true;
  }

  /**
   * Returns one of this member's own messages, with the elapsed times in it made that much earlier.
   * A flush can lose time, and a message that is sent again would then outlive its deadline. Either
   * form may be the one that is delivered. It is asked on the replica's thread, and must not look
   * at the state or move the buffer.
   */
  default byte[] backdate(ByteBuffer message, long lostMillis) {
    byte[] same = new byte[message.remaining()];
    message.duplicate().get(same);
    return same;
  }

  /**
   * Returns what must be ordered before all other messages, if anything, now that this replica has
   * become the sequencer at that group time and elapsed time. It is delivered as another's message,
   * and is lost if the epoch ends first. It is asked on the replica's thread, and must not look at
   * the state.
   */
  default Optional<byte[]> firstMessage(long timeMillis, long elapsedMillis) {
    return Optional.empty();
  }

  /**
   * Says whether a message is from a release so old that {@link #deliver} cannot repeat what it
   * did. A replica that is sent one as history copies a snapshot instead. It is asked on the
   * replica's thread, and must not look at the state or move the buffer.
   */
  default boolean isOutdated(ByteBuffer message) {
    return false;
  }

  /**
   * Says whether every replica that can take one of this member's own messages also reads
   * compressed bundles. It is asked on the replica's thread, and must not look at the state.
   */
  default boolean mayCompress(ByteBuffer message) {
    return false;
  }

  /** Delivers a view. Follow up with {@link Group#applied}. */
  void viewChanged(View view, Checkpoint after);

  /** Answers every {@link Group#barrier} up to this number. */
  void barrierPassed(long barrier);

  /** Reports a change in the replica's part in the group. */
  void statusChanged(Status status);

  /** Freezes the state as it is after the deliveries so far, for another replica to copy. */
  CompletableFuture<Snapshot> snapshot();

  /** Prepares to receive another replica's snapshot, taken at that checkpoint. */
  CompletableFuture<Restore> restore(Checkpoint checkpoint);
}
