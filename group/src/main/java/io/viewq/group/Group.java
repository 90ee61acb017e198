package io.viewq.group;

/**
 * What an {@link Application} asks of its group. No call returns anything, so a host can carry them
 * to the replica's thread, provided that it keeps their order.
 */
public interface Group {
  /** The largest message. */
  int MAX_MESSAGE_BYTES = 5 << 20;

  /**
   * Sends a message to every member, this one included. All deliver it at most once, at the same
   * position, after this sender's earlier messages. It waits out view changes for as long as they
   * take, and is given up only if this replica installs a snapshot first, or leaves the group.
   *
   * <p>The replica keeps the array until then, so the caller must bound what it has in flight.
   */
  void multicast(byte[] message);

  /**
   * Like {@link #multicast}, but this sender's later messages may overtake it, unless they are sent
   * in the same lane. A large one is first copied to the replicas in slices, and delays no others.
   */
  default void multicastInLane(byte[] message, String lane) {
    multicast(message);
  }

  /**
   * Asks for {@link Application#barrierPassed} once this replica has delivered all that any replica
   * had delivered before this call. It writes nothing.
   *
   * @param barrier larger than the number of every earlier barrier
   */
  void barrier(long barrier);

  /** Says that the application has worked through the deliveries up to here, and can take more. */
  void applied(Checkpoint checkpoint);

  /** Says that the application will restart from here or later, so the log before it can go. */
  void saved(Checkpoint checkpoint);

  /**
   * Has the replicas compare what they delivered up to here, and a running hash of what their
   * applications made of it. One that is outvoted stops with an {@link Invariant.Violation}. Call
   * it about once a second, at checkpoints that every replica would choose.
   */
  void attest(Checkpoint checkpoint, long resultDigest);
}
