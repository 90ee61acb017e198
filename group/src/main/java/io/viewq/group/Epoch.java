package io.viewq.group;

/**
 * One sequencer's term, begun by a flush.
 *
 * @param nonce drawn at random, so that a candidate that lost its disk cannot reuse an epoch
 */
public record Epoch(long counter, long nonce) implements Comparable<Epoch> {
  public static final Epoch NONE = new Epoch(0, 0);

  private static final int ERA_SHIFT = 40;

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

  /** Counts an operator's recoveries. Replicas of different eras may hold different histories. */
  public long era() {
    return counter >>> ERA_SHIFT;
  }

  /** Leaps past any epoch that the replicas missing from a recovery can have promised. */
  public Epoch nextEra(long newNonce) {
    return new Epoch((era() + 1) << ERA_SHIFT, newNonce);
  }

  @Override
  public String toString() {
    return "%d.%04x".formatted(counter, nonce >>> 48);
  }
}
