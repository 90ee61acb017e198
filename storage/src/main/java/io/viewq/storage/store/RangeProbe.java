package io.viewq.storage.store;

import io.viewq.rows.Table;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * Rules out many keys with one seek. The ids of a load are mostly numbered, so few stored rows lie
 * among those of a batch, and walking past them is far cheaper than asking each file for each id.
 */
final class RangeProbe {
  /** A seek reads a block of every level, so fewer keys are better looked up. */
  private static final int FEWEST_KEYS = 64;

  /** The walk ends once it has passed this many more rows than keys, as random ids soon make it. */
  private static final int MOST_ROWS_AHEAD = 32;

  /** It also ends at a longer run of deleted rows. */
  private static final int MOST_SKIPPED_ROWS = 64;

  private RangeProbe() {}

  /** Returns how many of the first of the sorted, qualified keys are surely not in the database. */
  static int countAbsent(Database database, Table table, List<byte[]> keys) {
    if (keys.size() < FEWEST_KEYS) {
      return 0;
    }
    byte[] justAfterLast = Arrays.copyOf(keys.getLast(), keys.getLast().length + 1);
    try (Slice end = new Slice(justAfterLast);
        ReadOptions options = new ReadOptions()) {
      options.setIterateUpperBound(end).setMaxSkippableInternalKeys(MOST_SKIPPED_ROWS);
      try (RocksIterator rows = database.rocks().newIterator(database.family(table), options)) {
        return walk(rows, keys);
      }
    } catch (RocksDBException e) {
      throw database.fail(e);
    }
  }

  private static int walk(RocksIterator rows, List<byte[]> keys) throws RocksDBException {
    int absent = 0;
    rows.seek(keys.getFirst());
    for (int passed = 0; rows.isValid(); passed++, rows.next()) {
      byte[] row = rows.key();
      // No row is above the last key, so this stays within the list.
      while (Arrays.compareUnsigned(keys.get(absent), row) < 0) {
        absent++;
      }
      if (Arrays.equals(keys.get(absent), row) || passed > absent + MOST_ROWS_AHEAD) {
        return absent;
      }
    }
    try {
      rows.status();
      return keys.size();
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        return absent;
      }
      throw e;
    }
  }
}
