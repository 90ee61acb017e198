package io.viewq.group.detector;

import io.viewq.group.Incarnation;
import java.nio.ByteBuffer;

/**
 * How far a node's log had come at one moment. On one disk the count never falls, even through a
 * reboot, unless that has been put back to an earlier time. Peers only hand a node's milestone back
 * to it, so releases need not agree on what the fields mean.
 *
 * @param process drawn at random when the node's process started
 * @param incarnation half of each of the two random numbers of its {@link Incarnation}, the disk's
 *     first
 * @param syncs how many batches its log had ever synced
 */
public record Milestone(long process, long incarnation, long syncs) {
  /** Stands for a node of which nothing is known. */
  public static final Milestone NONE = new Milestone(0, 0, 0);

  public static final int BYTES = 3 * Long.BYTES;

  public static Milestone of(long process, Incarnation incarnation, long syncs) {
    long start = Integer.toUnsignedLong((int) incarnation.start());
    return new Milestone(process, (incarnation.disk() << Integer.SIZE) | start, syncs);
  }

  Milestone at(long laterSyncs) {
    return new Milestone(process, incarnation, laterSyncs);
  }

  /**
   * Returns the note of this process that it has been exposed as an image.
   *
   * @param earlier the note that it found
   */
  Milestone exposedBy(Milestone seen, Milestone earlier) {
    return at(earlier.covers(seen) ? earlier.syncs : seen.syncs);
  }

  /** Marks a new process as one that follows the note's, if there is a note. */
  Milestone following(Milestone note) {
    return isOfSameDisk(note) && !note.equals(NONE)
        ? new Milestone(
            (note.process << Integer.SIZE) | Integer.toUnsignedLong((int) process),
            incarnation,
            syncs)
        : this;
  }

  /** Whether it is of the note's process, or of one that is {@link #following} that. */
  boolean isSince(Milestone note) {
    return process == note.process
        || process >>> Integer.SIZE == Integer.toUnsignedLong((int) note.process);
  }

  /** Whether the other is of the same incarnation, and has come further. */
  boolean isBehind(Milestone other) {
    return incarnation == other.incarnation && syncs < other.syncs;
  }

  /** Whether the other is of the same disk, in any boot of its machine, and has come further. */
  boolean isOlderCopyThan(Milestone other) {
    return isOfSameDisk(other) && syncs < other.syncs;
  }

  /** Whether the other is of the same disk, and has come no further. */
  boolean covers(Milestone other) {
    return isOfSameDisk(other) && syncs >= other.syncs;
  }

  private boolean isOfSameDisk(Milestone other) {
    return (incarnation ^ other.incarnation) >>> Integer.SIZE == 0;
  }

  public ByteBuffer writeTo(ByteBuffer bytes) {
    return bytes.putLong(process).putLong(incarnation).putLong(syncs);
  }

  public static Milestone readFrom(ByteBuffer bytes) {
    return new Milestone(bytes.getLong(), bytes.getLong(), bytes.getLong());
  }
}
