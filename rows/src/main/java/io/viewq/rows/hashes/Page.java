package io.viewq.rows.hashes;

import io.viewq.rows.RowReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Sorted entries in their stored form. The header has their number, their lowest hash and block,
 * and how many bits the distances from those need. Each entry is then those two distances, packed.
 * They are all equally wide, so a look-up can bisect them.
 */
final class Page {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // Where the header's fields are, in bits. Each can be read as part of one word.
  private static final int FIELD_BITS = Long.SIZE - Byte.SIZE;
  private static final int SIZE_AT = 0;
  private static final int HASH_AT = SIZE_AT + Integer.SIZE;
  private static final int BLOCK_AT = HASH_AT + Entries.HASH_BITS;
  private static final int HASH_WIDTH_AT = BLOCK_AT + FIELD_BITS;
  private static final int BLOCK_WIDTH_AT = HASH_WIDTH_AT + Byte.SIZE;
  private static final int ENTRIES_AT = BLOCK_WIDTH_AT + Byte.SIZE;

  private final byte[] bytes;
  private final int size;
  private final long lowestHash;
  private final long lowestBlock;
  private final int hashWidth;
  private final int blockWidth;

  Page(byte[] bytes) {
    if (bytes.length < lengthOf(0, 0)) {
      throw RowReader.malformed("a page of hashes has no header");
    }
    this.bytes = bytes;
    size = (int) get(SIZE_AT, Integer.SIZE - 1);
    lowestHash = get(HASH_AT, Entries.HASH_BITS);
    lowestBlock = get(BLOCK_AT, FIELD_BITS);
    hashWidth = (int) get(HASH_WIDTH_AT, Byte.SIZE);
    blockWidth = (int) get(BLOCK_WIDTH_AT, Byte.SIZE);
    if (hashWidth == 0
        || Math.max(hashWidth, blockWidth) > FIELD_BITS
        || bytes.length != lengthOf(size, hashWidth + blockWidth)) {
      throw RowReader.malformed("a page's hashes do not fill it");
    }
  }

  /** Encodes the entries in {@code [from, to)} of a sorted list. */
  static byte[] encode(Entries entries, int from, int to) {
    long lowestHash = from < to ? entries.hash(from) : 0;
    long lowestBlock = from < to ? entries.block(from) : 0;
    long highestBlock = lowestBlock;
    for (int place = from; place < to; place++) {
      lowestBlock = Math.min(lowestBlock, entries.block(place));
      highestBlock = Math.max(highestBlock, entries.block(place));
    }
    int hashWidth = widthOf(from < to ? entries.hash(to - 1) - lowestHash : 0);
    int blockWidth = widthOf(highestBlock - lowestBlock);
    byte[] bytes = new byte[Math.toIntExact(lengthOf(to - from, hashWidth + blockWidth))];
    put(bytes, SIZE_AT, to - from);
    put(bytes, HASH_AT, lowestHash);
    put(bytes, BLOCK_AT, lowestBlock);
    put(bytes, HASH_WIDTH_AT, hashWidth);
    put(bytes, BLOCK_WIDTH_AT, blockWidth);
    long at = ENTRIES_AT;
    for (int place = from; place < to; place++, at += hashWidth + blockWidth) {
      put(bytes, at, entries.hash(place) - lowestHash);
      put(bytes, at + hashWidth, entries.block(place) - lowestBlock);
    }
    return bytes;
  }

  /** Adds the entries with hashes in {@code [from, to)} to the list, if their blocks are live. */
  void collect(long from, long to, HashIndex.Blocks blocks, Entries found) {
    long hash;
    for (int place = firstAtOrAbove(from); place < size && (hash = hash(place)) < to; place++) {
      long block = lowestBlock + get(startOf(place) + hashWidth, blockWidth);
      if (blocks.isLive(block)) {
        found.add(hash, block);
      }
    }
  }

  private int firstAtOrAbove(long hash) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (hash(middle) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long hash(int place) {
    return lowestHash + get(startOf(place), hashWidth);
  }

  private long startOf(int place) {
    return ENTRIES_AT + (long) place * (hashWidth + blockWidth);
  }

  private long get(long at, int width) {
    return ((long) WORDS.get(bytes, (int) (at >>> 3)) >>> (at & 7)) & ((1L << width) - 1);
  }

  /** Fields must be put in order, as this clears what follows. */
  private static void put(byte[] bytes, long at, long value) {
    int first = (int) (at >>> 3);
    WORDS.set(bytes, first, (bytes[first] & 0xFFL) | value << (at & 7));
  }

  private static int widthOf(long distance) {
    return Long.SIZE - Long.numberOfLeadingZeros(distance | 1);
  }

  /** The last field too must begin a whole word. */
  private static long lengthOf(int size, int entryWidth) {
    return (ENTRIES_AT + (long) size * entryWidth) / Byte.SIZE + Long.BYTES;
  }
}
