package io.viewq.group.replica;

import io.viewq.group.Application;
import io.viewq.group.log.Entry;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.Mark;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds the entries with {@linkplain Application#isOutdated outdated} messages among those that a
 * replica is sent. A quiet group's log can reach back through several releases, and an empty disk
 * is sent all of it.
 *
 * <p>Such an entry must not join the log. The replica would vote for a history that it cannot turn
 * into a state, and could end up as the group's only copy. It takes a snapshot from beyond the
 * entry instead, just as if the log had been trimmed.
 */
final class OutdatedEntries {
  private final GroupLog log;
  private final Predicate<ByteBuffer> isCurrent;
  private long lastIndex;

  OutdatedEntries(GroupLog log, Predicate<ByteBuffer> isOutdated) {
    this.log = log;
    this.isCurrent = isOutdated.negate();
  }

  /**
   * Returns whether there is one that the replica still lacks. It looks no further than {@code
   * stableIndex}, since no snapshot could pass a later one.
   */
  boolean lookFor(Mark previous, List<Entry> entries, long stableIndex) {
    long first = previous.index() + 1;
    long last = Math.min(previous.index() + entries.size(), stableIndex);
    for (long index = last; index >= first && index > log.stable(); index--) {
      if (entries.get((int) (index - first)) instanceof Entry.Messages messages
          && !messages.bundle().allMatch(isCurrent)) {
        lastIndex = index;
        return true;
      }
    }
    return false;
  }

  /** Whether only a snapshot can take the replica as far as that stable entry. */
  boolean isAnyMissingUpTo(long stableIndex) {
    return log.stable() < lastIndex && lastIndex <= stableIndex;
  }

  /** Must precede a new epoch's entries, as a recovery may have put another history in its log. */
  void forget() {
    lastIndex = 0;
  }
}
