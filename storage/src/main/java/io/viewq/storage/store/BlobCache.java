package io.viewq.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.viewq.rows.Key;
import io.viewq.rows.Table;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps rows of one table on the heap, for all groups. RocksDB caches no blobs. */
final class BlobCache {
  /** An entry, its key and two arrays' headers. */
  private static final int OVERHEAD_BYTES = 160;

  /** By qualified key. */
  private final Cache<Key, byte @Nullable []> rows;

  /**
   * Each new id is tested against a dozen filters in {@link Table#HASHES}, and RocksDB would take a
   * hundred times as long to find and copy each one. Runs and finished tasks are seldom wanted
   * twice, so they only wait here for the group that had them fetched.
   */
  static Map<Table, BlobCache> byTable(long bytes) {
    long briefBytes = bytes / 32;
    Duration brief = Duration.ofMillis(250);
    return new EnumMap<>(
        Map.of(
            Table.HASHES, new BlobCache(bytes - 2 * briefBytes, Caffeine.newBuilder()),
            Table.RUNS, new BlobCache(briefBytes, Caffeine.newBuilder().expireAfterWrite(brief)),
            Table.ARCHIVE,
                new BlobCache(briefBytes, Caffeine.newBuilder().expireAfterWrite(brief))));
  }

  private BlobCache(long capacityBytes, Caffeine<Object, Object> builder) {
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
