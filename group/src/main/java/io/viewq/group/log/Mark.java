package io.viewq.group.log;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.View;

/**
 * Names one entry. Two logs that hold the same mark are identical up to it, because an epoch has
 * one sequencer, which fills each index once.
 */
public record Mark(Epoch epoch, long index) implements Comparable<Mark> {
  /** The end of an empty log. */
  public static final Mark ORIGIN = new Mark(Epoch.NONE, 0);

  public static Mark of(View view) {
    return new Mark(view.epoch(), view.index());
  }

  public static Mark of(Checkpoint checkpoint) {
    return new Mark(checkpoint.view().map(View::epoch).orElse(Epoch.NONE), checkpoint.index());
  }

  /** A later epoch wins over a longer log. */
  @Override
  public int compareTo(Mark other) {
    int byEpoch = epoch.compareTo(other.epoch);
    return byEpoch != 0 ? byEpoch : Long.compare(index, other.index);
  }

  public boolean isAfter(Mark other) {
    return compareTo(other) > 0;
  }
}
