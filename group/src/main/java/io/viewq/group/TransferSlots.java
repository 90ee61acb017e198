package io.viewq.group;

import java.util.ArrayList;
import java.util.List;

/**
 * Limits the snapshots that a node's replicas copy at once. They must all run on one thread.
 *
 * <p>A large group that began last would be copied alone, and then have much log to catch up with.
 * So a group with a longer log than all those under way need not wait its turn. That takes at most
 * as many slots again.
 */
public final class TransferSlots {
  private final int count;
  private final List<Long> logLengths = new ArrayList<>();

  public TransferSlots(int count) {
    this.count = count;
  }

  /** Takes a slot for a group whose log has had so many entries, or returns false. */
  public boolean tryTake(long logLength) {
    boolean isLongest = logLengths.stream().allMatch(other -> other < logLength);
    return logLengths.size() < (isLongest ? 2 * count : count) && logLengths.add(logLength);
  }

  /** Gives back the slot that was taken with that length. */
  public void giveBack(long logLength) {
    Invariant.check(logLengths.remove(logLength), "no such transfer is under way");
  }
}
