package io.viewq.group;

/**
 * One node's part in one group. It owns no thread, socket, file or clock: a host feeds it events,
 * all on one thread, and calls {@link #drain} after each run of them.
 */
public final class Replica implements Group {
  /** How often the host calls {@link #tick}. */
  public static final int TICK_MILLIS = 10;

  /**
   * Recovers from the journal. The application hears nothing before the first {@link #drain}. Every
   * peer starts out suspected.
   *
   * @param saved where the application's state stands
   * @throws IllegalArgumentException if the journal has been trimmed past {@code saved}
   */
  public Replica(
      GroupConfig config, Environment environment, Application application, Checkpoint saved) {}

  @Override
  public void multicast(byte[] message) {}

  @Override
  public void barrier(long barrier) {}

  @Override
  public void applied(Checkpoint checkpoint) {}

  @Override
  public void saved(Checkpoint checkpoint) {}

  /** Handles a message from another replica. */
  public void receive(NodeId from, Message message) {}

  /** Runs the timers. */
  public void tick() {}

  /**
   * Acts on the events since the last call: orders, sends, acknowledges and delivers, in batches.
   * The journal's callbacks count as events.
   */
  public void drain() {}

  /** Passes on the failure detector's suspicion of a peer, or of this node's own disk. */
  public void suspect(NodeId node, String why) {}

  /** Ends a suspicion. */
  public void trust(NodeId node) {}

  /** Says that the link to a peer is new, so that what was sent before may be lost. */
  public void reconnected(NodeId peer) {}

  /** Prepares for shutdown: hands over if this is the sequencer, and never becomes it again. */
  public void retire() {}

  /**
   * Vouches for the disks of the replicas that can be reached, so that a majority of them may form
   * a view even though the rules cannot show that they hold everything. Data may be lost.
   *
   * @return false, with nothing changed, unless the group is waiting and a majority can be reached
   */
  public boolean recover() {
    return false;
  }

  public Status status() {
    return Status.STARTING;
  }

  /** Returns how far this replica has delivered. */
  public Checkpoint delivered() {
    return Checkpoint.ORIGIN;
  }
}
