package io.viewq.state.tasks;

import io.viewq.rows.Key;
import org.jspecify.annotations.Nullable;

/** The key of a row, at its place in an index. */
record IndexEntry(Rank rank, Key target) {
  static @Nullable IndexEntry earlier(@Nullable IndexEntry one, @Nullable IndexEntry other) {
    return one == null || (other != null && other.rank().isBefore(one.rank())) ? other : one;
  }

  /** Whether both are at the same place of one index. */
  boolean isAt(IndexEntry other) {
    return rank.equals(other.rank);
  }
}
