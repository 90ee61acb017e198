package io.viewq.state.tasks;

import io.viewq.rows.Key;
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
  record Name(String zone, String lock) {
    private static Name in(IndexEntry entry) {
      Key.Reader fields = entry.target().fields();
      return new Name(fields.text(), fields.text());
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

  boolean contains(String zone, String lock) {
    return !isEmpty() && tokens.get(Keys.reopening(zone, lock)) != null;
  }

  void add(String zone, String lock, long token) {
    Key key = Keys.reopening(zone, lock);
    tokens.create(key, token);
    indexes.add(Keys.allReopening(), Rank.ofTicket(token), key);
    indexes.add(Keys.reopeningIn(zone), Rank.ofTicket(token), key);
  }

  /** Returns whether the lock was among them. */
  boolean remove(String zone, String lock) {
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

  @Nullable Name first() {
    IndexEntry entry = isEmpty() ? null : indexes.first(Keys.allReopening());
    return entry == null ? null : Name.in(entry);
  }

  List<Name> firstIn(String zone, int limit) {
    return isEmpty()
        ? List.of()
        : indexes.list(Keys.reopeningIn(zone), Rank.LOWEST, limit).stream().map(Name::in).toList();
  }
}
