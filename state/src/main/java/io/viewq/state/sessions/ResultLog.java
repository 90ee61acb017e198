package io.viewq.state.sessions;

import static java.util.Objects.requireNonNull;

import io.viewq.rows.Changes;
import io.viewq.rows.EncodedRows;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.zip.CRC32C;

/**
 * All of a group's results in the order of their making, packed into blocks so that many share one
 * store write. A block's key starts with a slice of time, and old slices are dropped whole.
 *
 * <p>Where a block ends depends only on what was appended, never on write-backs, so a result has
 * the same address on every replica. The unfinished block is kept in a row of its own.
 */
final class ResultLog {
  /**
   * A block ends with the record that takes it to this size, or with its slice. A record that is
   * larger has a block to itself, so that reading a small one is always cheap.
   */
  static final int BLOCK_BYTES = 16 << 10;

  /** Long enough for range deletions to be rare, and short beside the usual retry window. */
  private static final long SLICE_MILLIS = 30_000;

  /**
   * Enough to be worth a write, and so little that blocks leave the heap while they are young. The
   * store's copy also stays below the size that {@code malloc} maps anew.
   */
  private static final long SPILL_BYTES = 192 << 10;

  private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final Key TAIL = Key.tagged(KeyTags.RESULT_TAIL).build();

  private final RetryWindow window;
  private final CRC32C checksum = new CRC32C();

  /**
   * Holds the unwritten blocks, and those last used: a client that resends a long pipeline searches
   * the same few again and again. Apart from the sessions' cache, so that it cannot crowd them out.
   */
  private final RowCache cache;

  private final Rows<byte[]> blocks;

  private long digest;
  private long tailNumber;
  private long tailSlice;

  /** When the last record's slice leaves the window. */
  private long emptyAtMillis;

  /** The unfinished block: records, each after its length. */
  private final RowWriter tail = new RowWriter();

  ResultLog(Store store, RetryWindow window, long cacheBytes) {
    this.window = window;
    this.cache = new RowCache(store, cacheBytes);
    this.blocks = cache.rows(Table.RESULTS, new EncodedRows());
    byte[] row = store.get(Table.ROWS, TAIL.bytes());
    if (row != null) {
      RowReader in = new RowReader(row);
      digest = in.fixed();
      tailNumber = in.unsigned();
      tailSlice = in.unsigned();
      emptyAtMillis = in.unsigned();
      tail.raw(row, row.length - in.remaining(), in.remaining());
    }
  }

  /** Appends a record, empties its writer, and returns its address. */
  long append(RowWriter record, long nowMillis) {
    advanceTo(nowMillis);
    emptyAtMillis = (tailSlice + 1) * SLICE_MILLIS + window.lengthMillis();
    checksum.reset();
    checksum.update(record.array(), 0, record.size());
    digest = Long.rotateLeft((digest ^ checksum.getValue()) * DIGEST_MULTIPLIER, Integer.SIZE);
    if (record.size() > BLOCK_BYTES) {
      endBlock();
    }
    long address = tailNumber * BLOCK_BYTES + tail.size();
    if (tail.unsigned(record.size()).take(record).size() >= BLOCK_BYTES) {
      endBlock();
    }
    return address;
  }

  /** Returns the record that was appended at that time, which must be within the window. */
  RowReader read(long address, long millis) {
    byte[] block = block(address / BLOCK_BYTES, sliceOf(millis));
    RowReader header = new RowReader(block, (int) (address % BLOCK_BYTES), block.length);
    int length = header.upTo(header.remaining());
    int start = block.length - header.remaining();
    return new RowReader(block, start, start + length);
  }

  /** Returns a running hash of every record ever appended. */
  long digest() {
    return digest;
  }

  long emptyAtMillis() {
    return emptyAtMillis;
  }

  void resize(long cacheBytes) {
    cache.resize(cacheBytes);
  }

  boolean needsSpill() {
    return cache.needsWriteBack() || cache.unwrittenBytes() > SPILL_BYTES;
  }

  void spill(Changes changes) {
    cache.writeBack(changes);
  }

  /** Hands over new blocks, and drops those that have left the window since the last call. */
  void writeBack(Changes changes, long lastMillis, long nowMillis) {
    // Otherwise a quiet group's last block would be written after its slice had been dropped.
    advanceTo(nowMillis);
    cache.writeBack(changes);
    changes.put(Table.ROWS, TAIL.bytes(), tailRow());

    long from = sliceOf(window.startMillis(lastMillis));
    long to = sliceOf(window.startMillis(nowMillis));
    if (from < to) {
      changes.deleteRange(Table.RESULTS, key(from, 0).bytes(), key(to, 0).bytes());
    }
  }

  private void advanceTo(long nowMillis) {
    long slice = sliceOf(nowMillis);
    if (slice != tailSlice) {
      endBlock();
    }
    tailSlice = slice;
  }

  private void endBlock() {
    if (tail.size() > 0) {
      blocks.putAway(key(tailSlice, tailNumber++), tail.finish());
      cache.trim();
    }
  }

  private byte[] block(long number, long slice) {
    if (number == tailNumber) {
      return tail.array();
    }
    byte[] block = blocks.get(key(slice, number));
    cache.trim();
    return requireNonNull(block, "a block of results is missing");
  }

  private byte[] tailRow() {
    return new RowWriter()
        .fixed(digest)
        .unsigned(tailNumber)
        .unsigned(tailSlice)
        .unsigned(emptyAtMillis)
        .raw(tail.array(), 0, tail.size())
        .finish();
  }

  private static long sliceOf(long millis) {
    return Math.floorDiv(millis, SLICE_MILLIS);
  }

  private static Key key(long slice, long number) {
    return Key.tagged(KeyTags.RESULT_BLOCK).number(slice).number(number).build();
  }
}
