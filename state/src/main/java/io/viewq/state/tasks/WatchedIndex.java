package io.viewq.state.tasks;

import io.viewq.rows.Key;
import org.jspecify.annotations.Nullable;

/**
 * One of the {@link Indexes} whose first entry is asked for after every log entry, and so is kept
 * at hand. All changes of the index must go through this object.
 */
final class WatchedIndex {
  /** For reading. */
  final Key key;

  private final Indexes indexes;
  private boolean isFirstKnown;
  private @Nullable IndexEntry first;

  WatchedIndex(Key key, Indexes indexes) {
    this.key = key;
    this.indexes = indexes;
  }

  @Nullable IndexEntry first() {
    if (!isFirstKnown) {
      first = indexes.first(key);
      isFirstKnown = true;
    }
    return first;
  }

  void add(Rank rank, Key target) {
    indexes.add(key, rank, target);
    noteChangeAt(rank);
  }

  void remove(Rank rank) {
    indexes.remove(key, rank);
    noteChangeAt(rank);
  }

  private void noteChangeAt(Rank rank) {
    isFirstKnown &= first != null && first.rank().isBefore(rank);
  }
}
