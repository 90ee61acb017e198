package io.viewq.rows;

import io.viewq.group.Invariant;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Walks a database's rows as pending writes will leave them. It does no harm if the database
 * already has the oldest of those.
 */
final class MergedCursor implements Cursor {
  private final List<PendingWrite> newestFirst;
  private final Table table;
  private final Cursor stored;

  /** The pending keys that are still to come, and the one on which {@link #stored} stands. */
  private final NavigableSet<Key> keys = new TreeSet<>();

  private @Nullable Key storedKey;
  private boolean isStoredKeyPassed = true;
  private Changes.@Nullable Row row;

  MergedCursor(List<PendingWrite> newestFirst, Table table, Key from, Key to, Cursor stored) {
    this.newestFirst = newestFirst;
    this.table = table;
    this.stored = stored;
    newestFirst.forEach(write -> write.forEachKeyIn(table, from, to, keys::add));
  }

  @Override
  public boolean next() {
    do {
      Key key = nextKey();
      row = key == null ? null : rowAt(key);
    } while (row != null && row.value() == null);
    return row != null;
  }

  private @Nullable Key nextKey() {
    if (isStoredKeyPassed && stored.next()) {
      storedKey = Key.wrap(stored.key());
      keys.add(storedKey);
    }
    Key key = keys.pollFirst();
    isStoredKeyPassed = key != null && key.equals(storedKey);
    return key;
  }

  private Changes.Row rowAt(Key key) {
    Changes.Row pending = PendingWrites.get(newestFirst, table, key);
    return pending != null ? pending : new Changes.Row(key, stored.value());
  }

  @Override
  public byte[] key() {
    return Invariant.present(row).key().bytes();
  }

  @Override
  public byte[] value() {
    return Invariant.present(Invariant.present(row).value());
  }

  @Override
  public void close() {
    row = null;
    keys.clear();
    isStoredKeyPassed = false;
    stored.close();
  }
}
