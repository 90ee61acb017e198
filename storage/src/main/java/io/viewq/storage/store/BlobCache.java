package io.viewq.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.viewq.rows.Key;
import io.viewq.rows.Table;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps rows of one table on the heap, for all groups. RocksDB caches no blobs. */
final class BlobCache {
  /** An entry, its key and two arrays' headers. */
  private static final int OVERHEAD_BYTES = 160;

  final Table table;

  /** Whether a read that misses it leaves its row here. Otherwise only a fetch does. */
  final boolean keepsAllReads;

  /** By qualified key. */
  private final Cache<Key, byte @Nullable []> rows;

  /**
   * Makes the one for {@link io.viewq.rows.Store#getOften}. Each new id is tested against a dozen
   * such filters, and RocksDB would take a hundred times as long to find and copy each one.
   */
  static BlobCache ofFilters(long allBytes) {
    return new BlobCache(Table.HASHES, true, allBytes - allBytes / 8, Caffeine.newBuilder());
  }

  /**
   * Makes the others. Pages of hashes are wanted twice only in a small index, and would fill any
   * room. Runs and finished tasks only wait here for the group that had them fetched.
   */
  static Map<Table, BlobCache> byTable(long allBytes) {
    Map<Table, BlobCache> caches = new EnumMap<>(Table.class);
    caches.put(
        Table.HASHES, new BlobCache(Table.HASHES, true, allBytes / 16, Caffeine.newBuilder()));
    for (Table table : List.of(Table.RUNS, Table.ARCHIVE)) {
      caches.put(
          table,
          new BlobCache(
              table,
              false,
              allBytes / 32,
              Caffeine.newBuilder().expireAfterWrite(Duration.ofMillis(250))));
    }
    return caches;
  }

  private BlobCache(
      Table table, boolean keepsAllReads, long capacityBytes, Caffeine<Object, Object> builder) {
    this.table = table;
    this.keepsAllReads = keepsAllReads;
    rows =
        builder
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((Key _, byte[] row) -> OVERHEAD_BYTES + row.length)
            .build();
  }

  byte @Nullable [] get(byte[] key, Supplier<byte @Nullable []> reader) {
    return rows.get(Key.wrap(key), _ -> reader.get());
  }

  byte @Nullable [] getIfPresent(byte[] key) {
    return rows.getIfPresent(Key.wrap(key));
  }

  /** Must follow each change of the row. It waits for a read that may have begun before that. */
  void forget(byte[] key) {
    rows.invalidate(Key.wrap(key));
  }

  /** The same, for the keys in {@code [from, to)}. Nobody may be reading those. */
  void forget(byte[] from, byte[] to) {
    Key first = Key.wrap(from);
    Key end = Key.wrap(to);
    rows.asMap().keySet().removeIf(key -> first.compareTo(key) <= 0 && key.compareTo(end) < 0);
  }
}
