package io.viewq.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.Table;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the most used rows of {@link Table#HASHES} on the heap. Each new id is tested against a
 * dozen filters there, and RocksDB would take a hundred times as long to find and copy each one.
 * All groups share it, since only the few whose enqueues this node sends need their filters.
 */
final class HashCache {
  /** An entry, its key and two arrays' headers. */
  private static final int OVERHEAD_BYTES = 160;

  /** By qualified key. */
  private final Cache<Key, byte @Nullable []> rows;

  HashCache(long capacityBytes) {
    rows =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((Key _, byte[] row) -> OVERHEAD_BYTES + row.length)
            .build();
  }

  byte @Nullable [] get(byte[] key, Supplier<byte @Nullable []> reader) {
    return rows.get(Key.wrap(key), _ -> reader.get());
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
