package io.viewq.rows.hashes;

import java.util.Arrays;

/** A list of hashes, each with the number of a block. An object for each would cost too much. */
final class Entries {
  /** Among a billion keys, one look-up in a thousand then reads a block in vain. */
  static final int HASH_BITS = 40;

  /** Each hash, and then its block. */
  private long[] pairs;

  private int size;

  Entries(int capacity) {
    pairs = new long[2 * capacity];
  }

  int size() {
    return size;
  }

  int capacity() {
    return pairs.length / 2;
  }

  long hash(int place) {
    return pairs[2 * place];
  }

  long block(int place) {
    return pairs[2 * place + 1];
  }

  void add(long hash, long block) {
    if (size == capacity()) {
      pairs = Arrays.copyOf(pairs, 2 * Math.max(2 * size, 2));
    }
    set(size++, hash, block);
  }

  void addAll(Entries other, int from, int to) {
    for (int place = from; place < to; place++) {
      add(other.hash(place), other.block(place));
    }
  }

  Entries clear() {
    size = 0;
    return this;
  }

  /** Empties it, and gives back its room if most of that was unused. */
  void clearForAsMany() {
    if (size < capacity() / 4) {
      pairs = new long[2 * size];
    }
    size = 0;
  }

  /**
   * Returns them in the order of their hashes. Those are salted, so they are spread evenly, and
   * their upper bits alone leave only neighbours to exchange.
   */
  Entries sorted() {
    int[] starts = new int[size + 1];
    for (int place = 0; place < size; place++) {
      starts[expectedPlace(hash(place)) + 1]++;
    }
    for (int place = 0; place < size; place++) {
      starts[place + 1] += starts[place];
    }
    Entries sorted = new Entries(size);
    sorted.size = size;
    for (int place = 0; place < size; place++) {
      sorted.set(starts[expectedPlace(hash(place))]++, hash(place), block(place));
    }
    sorted.sortByInsertion();
    return sorted;
  }

  private int expectedPlace(long hash) {
    return (int) ((hash * size) >>> HASH_BITS);
  }

  private void sortByInsertion() {
    for (int place = 1; place < size; place++) {
      long hash = hash(place);
      long block = block(place);
      int to = place;
      for (; to > 0 && hash(to - 1) > hash; to--) {
        set(to, hash(to - 1), block(to - 1));
      }
      set(to, hash, block);
    }
  }

  private void set(int place, long hash, long block) {
    pairs[2 * place] = hash;
    pairs[2 * place + 1] = block;
  }

  /** Merges another sorted list into this sorted one. */
  void merge(Entries other) {
    int ours = size;
    addAll(other, 0, other.size);
    for (int theirs = other.size, to = size - 1; theirs > 0; to--) {
      boolean isOurs = ours > 0 && hash(ours - 1) > other.hash(theirs - 1);
      Entries from = isOurs ? this : other;
      int place = isOurs ? --ours : --theirs;
      set(to, from.hash(place), from.block(place));
    }
  }

  /** Returns the distinct blocks that are live, highest first. */
  long[] liveBlocksDescending(HashIndex.Blocks all) {
    long[] ascending = new long[size];
    Arrays.setAll(ascending, this::block);
    Arrays.sort(ascending);
    long[] live = new long[size];
    int count = 0;
    for (int place = size - 1; place >= 0; place--) {
      if ((place == 0 || ascending[place - 1] != ascending[place])
          && all.isLive(ascending[place])) {
        live[count++] = ascending[place];
      }
    }
    return count == size ? live : Arrays.copyOf(live, count);
  }
}
