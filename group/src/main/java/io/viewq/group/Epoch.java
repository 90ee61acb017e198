package io.viewq.group;

/**
 * One sequencer's term, begun by a flush.
 *
 * @param nonce drawn at random, so that a candidate that lost its disk cannot reuse an epoch
 */
public record Epoch(long counter, long nonce) implements Comparable<Epoch> {
  public static final Epoch NONE = new Epoch(0, 0);

  private static final int ERA_SHIFT = 30;

  /** Keeps a wall clock that is centuries off from using up the eras. */
  private static final long LAST_DATED_ERA = 1L << 32;

  public static Epoch firstOf(long era, long nonce) {
    return new Epoch(era << ERA_SHIFT, nonce);
  }

  static Epoch within(long era, long count, long nonce) {
    return new Epoch((era << ERA_SHIFT) + Math.clamp(count, 0, (1 << ERA_SHIFT) - 1), nonce);
  }

  @Override
  public int compareTo(Epoch other) {
    int byCounter = Long.compare(counter, other.counter);
    return byCounter != 0 ? byCounter : Long.compare(nonce, other.nonce);
  }

  public boolean isAfter(Epoch other) {
    return compareTo(other) > 0;
  }

  public Epoch next(long newNonce) {
    return new Epoch(counter + 1, newNonce);
  }

  /**
   * Is 0 until an operator's recovery or a restore, and rises with each. Replicas of different eras
   * may hold different histories.
   */
  public long era() {
    return counter >>> ERA_SHIFT;
  }

  /**
   * Returns an era past any that the replicas missing from a recovery can have promised. They may
   * be the only ones to know of an earlier recovery, so counting is not enough, and the era is
   * dated.
   */
  public long nextEra(long wallMillis) {
    return Math.max(era() + 1, Math.min(wallMillis / 1_000, LAST_DATED_ERA));
  }

  @Override
  public String toString() {
    return "%d.%04x".formatted(counter, nonce >>> 48);
  }
}
