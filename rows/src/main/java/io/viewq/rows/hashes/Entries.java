package io.viewq.rows.hashes;

import java.util.Arrays;

/** A list of hashes, each with the number of a block. An object for each would cost too much. */
final class Entries {
  /** Among a billion keys, one look-up in a thousand then reads a block in vain. */
  static final int HASH_BITS = 40;

  private static final int PLACE_BITS = Long.SIZE - 1 - HASH_BITS;

  private long[] hashes;
  private long[] blocks;
  private int size;

  Entries(int capacity) {
    hashes = new long[capacity];
    blocks = new long[capacity];
  }

  int size() {
    return size;
  }

  long hash(int place) {
    return hashes[place];
  }

  long block(int place) {
    return blocks[place];
  }

  void add(long hash, long block) {
    if (size == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * size + 1);
      blocks = Arrays.copyOf(blocks, 2 * size + 1);
    }
    hashes[size] = hash;
    blocks[size++] = block;
  }

  void addAll(Entries other, int from, int to) {
    for (int place = from; place < to; place++) {
      add(other.hashes[place], other.blocks[place]);
    }
  }

  /** Returns them in the order of their hashes. */
  Entries sorted() {
    long[] order = new long[size];
    Arrays.setAll(order, place -> hashes[place] << PLACE_BITS | place);
    Arrays.sort(order);
    Entries sorted = new Entries(size);
    for (long entry : order) {
      sorted.add(entry >>> PLACE_BITS, blocks[(int) (entry & ((1 << PLACE_BITS) - 1))]);
    }
    return sorted;
  }

  /** Merges another sorted list into this sorted one. */
  void merge(Entries other) {
    int ours = size;
    addAll(other, 0, other.size);
    for (int theirs = other.size, to = size - 1; theirs > 0; to--) {
      boolean isOurs = ours > 0 && hashes[ours - 1] > other.hashes[theirs - 1];
      Entries from = isOurs ? this : other;
      int place = isOurs ? --ours : --theirs;
      hashes[to] = from.hashes[place];
      blocks[to] = from.blocks[place];
    }
  }

  /** Returns the distinct blocks that are live, highest first. */
  long[] liveBlocksDescending(HashIndex.Blocks all) {
    return Arrays.stream(blocks, 0, size)
        .filter(all::isLive)
        .map(block -> -block)
        .sorted()
        .distinct()
        .map(block -> -block)
        .toArray();
  }
}
