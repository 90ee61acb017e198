package io.viewq.group;

/**
 * A replica's own bounds on memory; {@link EntryMemory} has those that a node's replicas share.
 * Safety depends on none of them.
 *
 * @param batchBytes messages are packed into bundles, and entries into appends, up to this size
 * @param windowBytes caps each of: a sender's bundles on their way to the sequencer, the entries
 *     that are ordered but not stable, those on their way to one follower, and those delivered but
 *     not applied
 * @param cacheBytes stable entries kept in memory for replicas that lag
 */
public record Tuning(int batchBytes, int windowBytes, int cacheBytes) {
  public static final Tuning DEFAULT = new Tuning(128 << 10, 1 << 20, 1 << 20);

  /** Returns how much of the log's end is kept in memory at most. */
  public long tailBytes() {
    return (long) windowBytes + cacheBytes;
  }

  /**
   * Returns how much a group may have on its way to a peer even if the link has no room, so that a
   * quiet group does not wait for busy ones.
   */
  public int trickleBytes() {
    return batchBytes / 8;
  }

  /** Returns the size of the smallest slices of a large multicast. One that fits goes whole. */
  public int sliceBytes() {
    return Math.ceilDiv(batchBytes, 128);
  }

  /** Returns how far the application may fall behind the log before the log waits for it. */
  public long backlogBytes() {
    return 64L * windowBytes;
  }
}
