package io.viewq.storage.store;

import io.viewq.group.Invariant;
import io.viewq.rows.Cursor;
import io.viewq.rows.Table;
import java.util.Arrays;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Walks a range of one key space, and gives its keys without their prefix. */
final class RocksCursor implements Cursor {
  private final Database database;
  private final ReadOptions options;
  private final Slice upperBound;
  private final RocksIterator rows;
  private final byte[] from;
  private boolean started;
  private boolean ended;

  /** The bounds include the prefix. The options are closed with the cursor. */
  RocksCursor(Database database, Table table, ReadOptions options, byte[] from, byte[] to) {
    this.database = database;
    this.from = from;
    // Without a bound, the last step would walk over any number of deleted rows beyond the range.
    this.upperBound = new Slice(to);
    this.options = options.setIterateUpperBound(upperBound);
    this.rows = database.rocks().newIterator(database.family(table), options);
  }

  @Override
  public boolean next() {
    if (ended) {
      return false;
    }
    if (started) {
      rows.next();
    } else {
      rows.seek(from);
      started = true;
    }
    if (rows.isValid()) {
      return true;
    }
    ended = true;
    try {
      rows.status(); // Damage must not pass for the end of the range.
    } catch (RocksDBException e) {
      throw database.fail(e);
    }
    return false;
  }

  @Override
  public byte[] key() {
    checkOnRow();
    byte[] key = rows.key();
    return Arrays.copyOfRange(key, KeySpace.PREFIX_BYTES, key.length);
  }

  @Override
  public byte[] value() {
    checkOnRow();
    return rows.value();
  }

  /** Native code would crash the process instead. */
  private void checkOnRow() {
    Invariant.check(started && !ended, "the cursor is not on a row");
  }

  @Override
  public void close() {
    ended = true;
    rows.close();
    options.close();
    upperBound.close();
  }
}
