package io.viewq.storage.store;

import io.viewq.rows.Table;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Estimates each group's part of the large payloads. RocksDB tells only its part of their keys, and
 * one group's payloads may be hundreds of times as large as another's. So it reads a few of each.
 *
 * <p>Those can miss the largest, so it also goes by the groups' own sums. Those alone would not do,
 * as they leave out the tasks of releases before 0.4.0.
 */
final class PayloadShares {
  private static final int SAMPLES = 16;

  /** Callers ask about all groups in a row. */
  private static final Duration LIFETIME = Duration.ofSeconds(1);

  private final Database database;
  private final Collection<RocksStore> stores;
  private final Map<RocksStore, Double> weights = new HashMap<>();
  private long staleAtNanos = System.nanoTime();

  /** The collection is a live view of all groups' stores. */
  PayloadShares(Database database, Collection<RocksStore> stores) {
    this.database = database;
    this.stores = stores;
  }

  synchronized long fileBytesOf(RocksStore store) {
    if (System.nanoTime() - staleAtNanos >= 0) {
      stores.forEach(each -> weights.put(each, weigh(each.space())));
      staleAtNanos = System.nanoTime() + LIFETIME.toNanos();
    }
    double total = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    double share = weights.getOrDefault(store, 0.0) / Math.max(1, total);
    long fileBytes = database.files().fileBytes(Table.PAYLOADS);
    double summedBytes = stores.stream().mapToLong(RocksStore::payloadBytes).sum();
    double compression = Math.min(1, fileBytes / Math.max(1, summedBytes));
    return (long) Math.max(share * fileBytes, compression * store.payloadBytes());
  }

  private double weigh(KeySpace space) {
    long keyedBytes = database.files().keyedBytes(Table.PAYLOADS, space);
    if (keyedBytes == 0) {
      return 0;
    }
    try (Slice from = new Slice(space.prefix());
        Slice to = new Slice(space.end());
        ReadOptions options =
            new ReadOptions().setIterateLowerBound(from).setIterateUpperBound(to);
        RocksIterator rows =
            database.rocks().newIterator(database.family(Table.PAYLOADS), options)) {
      double meanBytes = meanValueBytes(rows);
      rows.status();
      return keyedBytes * meanBytes;
    } catch (RocksDBException e) {
      throw database.fail(e);
    }
  }

  /** Payloads are numbered, so keys at even distances are a fair sample. */
  private static double meanValueBytes(RocksIterator rows) {
    rows.seekToLast();
    if (!rows.isValid()) {
      return 0;
    }
    byte[] last = rows.key();
    long lastBytes = rows.value().length;
    rows.seekToFirst();
    long bytes = (lastBytes - rows.value().length) / 2; // Each end counts as half a sample.
    for (int left = SAMPLES; left > 0 && rows.isValid(); left--) {
      bytes += rows.value().length;
      rows.seek(stepTowards(last, rows.key(), left));
    }
    return bytes / (double) SAMPLES;
  }

  private static byte[] stepTowards(byte[] last, byte[] key, int steps) {
    BigInteger from = new BigInteger(1, Arrays.copyOf(key, last.length));
    BigInteger step = new BigInteger(1, last).subtract(from).divide(BigInteger.valueOf(steps));
    // A bit above the highest keeps the leading zeros.
    byte[] next = from.add(step).setBit(Byte.SIZE * last.length).toByteArray();
    return Arrays.copyOfRange(next, 1, next.length);
  }
}
