package io.viewq.storage.store;

import com.dynatrace.hash4j.hashing.Hashing;
import io.viewq.rows.PendingWrite;
import io.viewq.rows.Table;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * A Bloom filter of the keys that one key space has in one table. Most tasks and locks of a deep
 * backlog have no row, and RocksDB must ask a dozen files to find that out.
 *
 * <p>It is not stored. A scan makes it, in the background, once reads in vain have cost as much as
 * that will. The same rule renews it when it has filled up, or has many keys that were deleted. See
 * journal/decisions/deep-backlog-reads.md.
 */
final class KeyFilter {
  /** Under one absent key in a hundred then passes. */
  static final int KEYS_PER_WORD = 4;

  static final int LEAST_WORDS = 1 << 8;

  /** A scan passes more keys than this in the time of one read. */
  private static final int SCANNED_PER_READ = 4;

  /** A scan is given up at so many deleted rows on end, since closing must wait for it. */
  private static final int MOST_SKIPPED_ROWS = 1 << 20;

  private final Database database;
  private final FilterRoom room;
  private final KeySpace space;
  private final Table table;

  // Only for the group's thread.
  private long readsInVain;

  // The rest is changed under this object's lock. The arrays only gain bits.
  private volatile long @Nullable [] words;
  private long @Nullable [] scanned;
  private volatile int nextWords = LEAST_WORDS;
  private boolean isScanDue;
  private boolean isClosed;

  KeyFilter(Database database, FilterRoom room, KeySpace space, Table table) {
    this.database = database;
    this.room = room;
    this.space = space;
    this.table = table;
  }

  /** Whether the database surely lacks the key. The pending writes must have been asked first. */
  boolean rulesOut(byte[] key) {
    long[] filter = words;
    if (filter == null) {
      return false;
    }
    long hash = hashOf(key, 0);
    return (bitsOf(hash) & ~filter[wordOf(hash, filter)]) != 0;
  }

  /** Must hear of each read that it did not rule out, and that found nothing. */
  void noteReadInVain() {
    if (++readsInVain * SCANNED_PER_READ >= (long) nextWords * KEYS_PER_WORD) {
      readsInVain = 0;
      if (beginRenewal()) {
        room.thread().execute(this::renew);
      }
    }
  }

  /**
   * Must hear of each write once the database has it, and while it is still pending. A scan that
   * begins later sees the write, and one that has begun gets its keys here.
   */
  synchronized void add(PendingWrite write) {
    long[] filter = words;
    if (filter != null || scanned != null) {
      write.forEachKeyPut(
          table,
          key -> {
            long hash = hashOf(key.bytes(), 0);
            set(hash, filter);
            set(hash, scanned);
          });
    }
  }

  /** Gives its memory back, for good. */
  synchronized void close() {
    isClosed = true;
    room.giveBack(words);
    words = null;
  }

  private synchronized boolean beginRenewal() {
    boolean begins = !isScanDue;
    isScanDue = true;
    return begins;
  }

  private void renew() {
    long[] filter = beginScan();
    endScan(filter, filter == null ? Long.MAX_VALUE : scanInto(filter));
  }

  private synchronized long @Nullable [] beginScan() {
    scanned = isClosed ? null : room.take(nextWords);
    return scanned;
  }

  /** The next filter has room for twice the keys, or four times as many as were too many. */
  private synchronized void endScan(long @Nullable [] filter, long keys) {
    boolean isWhole = keys < Long.MAX_VALUE && !isClosed;
    room.giveBack(isWhole ? words : filter);
    if (isWhole) {
      words = filter;
      nextWords = Math.clamp(2 * keys / KEYS_PER_WORD, LEAST_WORDS, FilterRoom.MOST_WORDS);
    } else if (filter != null) {
      nextWords = Math.min(4 * filter.length, FilterRoom.MOST_WORDS);
    }
    scanned = null;
    isScanDue = false;
  }

  /** Returns how many keys there were, or {@link Long#MAX_VALUE} if it gave up. */
  private long scanInto(long[] filter) {
    long keys = 0;
    try (Slice end = new Slice(space.end());
        ReadOptions options = new ReadOptions()) {
      options.setIterateUpperBound(end).setFillCache(false);
      options.setMaxSkippableInternalKeys(MOST_SKIPPED_ROWS);
      try (RocksIterator rows = database.rocks().newIterator(database.family(table), options)) {
        for (rows.seek(space.prefix()); rows.isValid(); rows.next()) {
          if (++keys > (long) filter.length * KEYS_PER_WORD || database.isClosing()) {
            return Long.MAX_VALUE;
          }
          addScanned(hashOf(rows.key(), KeySpace.PREFIX_BYTES));
        }
        rows.status(); // Damage must not pass for the end.
        return keys;
      }
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        return Long.MAX_VALUE;
      }
      throw database.fail(e);
    }
  }

  private synchronized void addScanned(long hash) {
    set(hash, scanned);
  }

  private static void set(long hash, long @Nullable [] filter) {
    if (filter != null) {
      filter[wordOf(hash, filter)] |= bitsOf(hash);
    }
  }

  /** It has no salt, since keys that collide are only read as they would be without a filter. */
  private static long hashOf(byte[] key, int from) {
    return Hashing.komihash5_0().hashBytesToLong(key, from, key.length - from);
  }

  private static int wordOf(long hash, long[] filter) {
    return (int) (((hash >>> Integer.SIZE) * filter.length) >>> Integer.SIZE);
  }

  /** Five bits, chosen by the hash's lowest 30. A shift takes six bits of its distance. */
  private static long bitsOf(long hash) {
    return 1L << hash
        | 1L << (hash >>> 6)
        | 1L << (hash >>> 12)
        | 1L << (hash >>> 18)
        | 1L << (hash >>> 24);
  }
}
