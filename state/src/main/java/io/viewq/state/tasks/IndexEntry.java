package io.viewq.state.tasks;

import io.viewq.rows.Key;

/** The key of a row, at its place in an index. */
record IndexEntry(Rank rank, Key target) {
  /** Whether both are at the same place of one index. */
  boolean isAt(IndexEntry other) {
    return rank.equals(other.rank);
  }
}
