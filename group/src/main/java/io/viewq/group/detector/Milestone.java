package io.viewq.group.detector;

import java.nio.ByteBuffer;

/**
 * How far a node's log had come at one moment. Within an incarnation the count never falls, even
 * through a restart, unless the whole machine has been put back to an earlier time.
 *
 * @param process drawn at random when the node's process started
 * @param start that of its {@link io.viewq.group.Incarnation}
 * @param syncs how many batches its log had ever synced
 */
public record Milestone(long process, long start, long syncs) {
  /** Stands for a node of which nothing is known. */
  public static final Milestone NONE = new Milestone(0, 0, 0);

  static final int BYTES = 3 * Long.BYTES;

  Milestone at(long laterSyncs) {
    return new Milestone(process, start, laterSyncs);
  }

  /** Whether the other is of the same incarnation, and has come further. */
  boolean isBehind(Milestone other) {
    return start == other.start && syncs < other.syncs;
  }

  ByteBuffer writeTo(ByteBuffer bytes) {
    return bytes.putLong(process).putLong(start).putLong(syncs);
  }

  static Milestone readFrom(ByteBuffer bytes) {
    return new Milestone(bytes.getLong(), bytes.getLong(), bytes.getLong());
  }
}
