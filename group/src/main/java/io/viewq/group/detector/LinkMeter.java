package io.viewq.group.detector;

import io.viewq.group.NodeId;

/**
 * What the failure detector is told of the data links. The thread that serves them sends a
 * <em>probe</em> on each at every tick, and the peer echoes it in line with the groups' messages.
 */
public interface LinkMeter {
  /** A larger message can make a sound link lag. */
  int BULKY_BYTES = 16 << 10;

  /** What can delay a sound link. Another sequencer would do no better. */
  enum Bulk {
    NONE,
    /** Those of a message of over {@link #BULKY_BYTES} are arriving. */
    SLICES,
    /** Such a message has begun to arrive whole. */
    MESSAGE
  }

  /**
   * A data link as it was when it was last probed.
   *
   * @param unansweredProbes counts ticks and not time, so a pause of this node's own adds nothing
   * @param packets all that the connection has sent and received
   * @param repairs those that TCP has sent again, or has received behind a gap
   * @param bulk what large thing is arriving
   */
  record Reading(int unansweredProbes, int packets, int repairs, Bulk bulk) {
    /** Stands for a link that is closed, or that this node does not read. */
    public static final Reading NONE = new Reading(0, 0, 0, Bulk.NONE);

    /** Returns it for a link on which slices are arriving. */
    public Reading withSlices() {
      return bulk == Bulk.NONE
          ? new Reading(unansweredProbes, packets, repairs, Bulk.SLICES)
          : this;
    }
  }

  Reading read(NodeId peer);
}
