package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The locks that are free but still have parked lanes, because one entry could not reopen them all.
 * There is nearly always none, and then no call looks anything up.
 */
final class ReopeningLocks {
  record LockName(Name zone, Name lock) {
    private static LockName in(IndexEntry entry) {
      Key.Reader fields = entry.target().fields();
      return new LockName(fields.name(), fields.name());
    }
  }

  /** The token with which each was last held, which ranks it in both indexes. */
  private final Rows<Long> tokens;

  private final Indexes indexes;

  ReopeningLocks(RowCache cache, Indexes indexes) {
    this.tokens = cache.countedRows(Table.ROWS, new NumberCodec(), Keys.REOPENING_CENSUS);
    this.indexes = indexes;
  }

  boolean isEmpty() {
    return tokens.count() == 0;
  }

  boolean contains(Name zone, Name lock) {
    return !isEmpty() && tokens.get(Keys.reopening(zone, lock)) != null;
  }

  void add(Name zone, Name lock, long token) {
    Key key = Keys.reopening(zone, lock);
    tokens.create(key, token);
    indexes.add(Keys.allReopening(), Rank.ofTicket(token), key);
    indexes.add(Keys.reopeningIn(zone), Rank.ofTicket(token), key);
  }

  /** Returns whether the lock was among them. */
  boolean remove(Name zone, Name lock) {
    if (!contains(zone, lock)) {
      return false;
    }
    Key key = Keys.reopening(zone, lock);
    Rank rank = Rank.ofTicket(Linked.row(tokens.get(key), key));
    tokens.discard(key);
    indexes.remove(Keys.allReopening(), rank);
    indexes.remove(Keys.reopeningIn(zone), rank);
    return true;
  }

  @Nullable LockName first() {
    IndexEntry entry = isEmpty() ? null : indexes.first(Keys.allReopening());
    return entry == null ? null : LockName.in(entry);
  }

  List<LockName> firstIn(Name zone, int limit) {
    return isEmpty()
        ? List.of()
        : indexes.list(Keys.reopeningIn(zone), Rank.LOWEST, limit).stream()
            .map(LockName::in)
            .toList();
  }
}
