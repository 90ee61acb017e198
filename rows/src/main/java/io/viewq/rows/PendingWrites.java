package io.viewq.rows;

import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a store has taken, and that its database may still lack. Every read must ask
 * these before the database, or it could miss a write that ends in between. One thread adds and
 * reads, and another may remove.
 */
public final class PendingWrites {
  private final Deque<PendingWrite> newestFirst = new ConcurrentLinkedDeque<>();

  public void add(PendingWrite write) {
    newestFirst.addFirst(write);
  }

  /** No read may come before the database has that write. */
  public PendingWrite removeOldest() {
    return newestFirst.removeLast();
  }

  public boolean isEmpty() {
    return newestFirst.isEmpty();
  }

  int count() {
    return newestFirst.size();
  }

  /** Returns the row after these writes, or null if they leave it alone. */
  public Changes.@Nullable Row get(Table table, Key key) {
    return get(newestFirst, table, key);
  }

  static Changes.@Nullable Row get(Iterable<PendingWrite> newestFirst, Table table, Key key) {
    for (PendingWrite write : newestFirst) {
      Changes.Row row = write.get(table, key);
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  /** See {@link Store#scan}. The supplier opens the same range in the database. */
  public Cursor scan(Table table, byte[] from, byte[] to, Supplier<Cursor> database) {
    List<PendingWrite> writes = List.copyOf(newestFirst);
    return new MergedCursor(writes, table, Key.wrap(from), Key.wrap(to), database.get());
  }
}
