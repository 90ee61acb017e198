package io.viewq.state.tasks;

import io.viewq.rows.Key;
import org.jspecify.annotations.Nullable;

/**
 * All the {@linkplain LockQueue lanes} of one lock, by queue number and then in claim order. The
 * tasks that need other locks too have an index of their own, so that {@link LockUrgency} finds the
 * rest without walking past them.
 *
 * @param sole the index of the tasks that need no other lock
 * @param joint that of the others, or null if the lanes in question have none
 */
record LockLanes(Indexes indexes, Key sole, @Nullable Key joint) {
  /** Returns the first entry at or above the rank that is ready by that time. */
  @Nullable IndexEntry ceiling(Rank from, long millis) {
    IndexEntry entry = indexes.ceiling(sole, from, millis);
    return joint == null ? entry : IndexEntry.earlier(entry, indexes.ceiling(joint, from, millis));
  }

  /** Returns when the earliest entry in {@code [from, to)} is ready. */
  long earliestMillis(Rank from, Rank to) {
    long millis = indexes.earliestMillis(sole, from, to);
    return joint == null ? millis : Math.min(millis, indexes.earliestMillis(joint, from, to));
  }
}
