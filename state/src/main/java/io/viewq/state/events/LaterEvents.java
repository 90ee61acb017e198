package io.viewq.state.events;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Event;
import java.util.function.Predicate;

/** Reads a group's events by their positions, where a feed goes by cursors. */
public record LaterEvents(EventLog log, LargeResults largeResults) {
  /**
   * Gives the reader the events after a position, until it returns false.
   *
   * @param from what the last call returned, or 0
   * @return where to go on, or 0 if there are no more
   */
  public long read(long afterPosition, long from, Predicate<Event> reader) {
    long next = from == 0 ? blockBefore(afterPosition) * Block.SLOTS : from;
    for (next = Math.max(next, log.first()); next < log.end(); ) {
      for (BlockReader block = log.blockOf(next); block.next(); ) {
        if (block.number() >= next
            && block.position() > afterPosition
            && !reader.test(block.message(largeResults))) {
          return block.number() + 1;
        }
      }
      next = (next / Block.SLOTS + 1) * Block.SLOTS;
    }
    return 0;
  }

  /**
   * Whether no event after that position can have been dropped. A block goes only once all its
   * events have expired, so it usually still shows the last one that has.
   */
  public boolean hasAllAfter(long position) {
    if (log.first() == EventLog.FIRST) {
      return true;
    }
    long witness = log.first() % Block.SLOTS == 0 ? log.first() : log.first() - 1;
    if (witness == log.end()) {
      return false;
    }
    BlockReader block = log.blockOf(witness);
    while (block.number() < witness) {
      Invariant.check(block.next(), "the oldest event is not in its block");
    }
    return block.position() <= position;
  }

  /** Returns the last block that begins no later than the position, or else the first. */
  private long blockBefore(long position) {
    long low = log.first() / Block.SLOTS;
    long high = (log.end() - 1) / Block.SLOTS;
    while (low < high) {
      long middle = Math.ceilDiv(low + high, 2);
      BlockReader block = log.blockOf(middle * Block.SLOTS);
      if (block.next() && block.position() <= position) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
