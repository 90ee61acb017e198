package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import java.util.Arrays;

/** A Bloom filter. Until it is full, under one key in a hundred passes for another. */
final class KeyFilter {
  private static final int KEYS_PER_WORD = 4;

  private final long[] words;
  private final int capacity;
  private int keys;

  KeyFilter(int capacity) {
    this.capacity = capacity;
    this.words = new long[Math.ceilDiv(capacity, KEYS_PER_WORD)];
  }

  boolean isFull() {
    return keys >= capacity;
  }

  void add(Key key) {
    words[wordOf(key)] |= bitsOf(key);
    keys++;
  }

  boolean lacks(Key key) {
    return (bitsOf(key) & ~words[wordOf(key)]) != 0;
  }

  void clear() {
    Arrays.fill(words, 0);
    keys = 0;
  }

  void write(RowWriter out) {
    out.unsigned(keys);
    for (long word : words) {
      out.unsigned(word);
    }
  }

  void read(RowReader in) {
    keys = in.unsignedInt();
    Arrays.setAll(words, _ -> in.unsigned());
  }

  private int wordOf(Key key) {
    return (key.hashCode() & 0x3FFF) % words.length;
  }

  /** Three bits, chosen by the hash's upper 18. A shift takes six bits of its distance. */
  private static long bitsOf(Key key) {
    int hash = key.hashCode();
    return 1L << (hash >>> 14) | 1L << (hash >>> 20) | 1L << (hash >>> 26);
  }
}
