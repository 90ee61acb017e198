package io.viewq.rows.hashes;

/**
 * A Bloom filter in its stored form. All the bits of one hash are within 64 bytes, so a test misses
 * the processor's cache about once. One absent hash in a hundred passes.
 */
final class BloomFilter {
  private static final int BITS_PER_ENTRY = 10;
  private static final int PROBES = 6;
  private static final int BITS_PER_PROBE = 9;
  private static final int LINE_BITS = 1 << BITS_PER_PROBE;
  private static final int LINE_BYTES = LINE_BITS / Byte.SIZE;

  /** The hashes of one filter share their upper bits, so the lowest of them choose the line. */
  private static final int LINE_CHOICE_BITS = 16;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private BloomFilter() {}

  static byte[] of(Entries entries) {
    byte[] filter = new byte[(entries.size() * BITS_PER_ENTRY / LINE_BITS + 1) * LINE_BYTES];
    for (int place = 0; place < entries.size(); place++) {
      long hash = entries.hash(place);
      int line = lineOf(filter, hash);
      for (int probe = 0; probe < PROBES; probe++) {
        int bit = bitOf(hash, probe);
        filter[line + (bit >>> 3)] |= (byte) (1 << (bit & 7));
      }
    }
    return filter;
  }

  /**
   * It tests all bits, since a branch on each would be guessed wrong, and make the misses of one
   * look-up's filters wait for each other.
   */
  static boolean mayHave(byte[] filter, long hash) {
    int line = lineOf(filter, hash);
    int all = 1;
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bitOf(hash, probe);
      all &= filter[line + (bit >>> 3)] >> (bit & 7);
    }
    return all != 0;
  }

  private static int lineOf(byte[] filter, long hash) {
    long choice = hash & ((1 << LINE_CHOICE_BITS) - 1);
    return (int) ((choice * (filter.length / LINE_BYTES)) >>> LINE_CHOICE_BITS) * LINE_BYTES;
  }

  private static int bitOf(long hash, int probe) {
    return (int)
        (((hash * GOLDEN_RATIO) << (BITS_PER_PROBE * probe)) >>> (Long.SIZE - BITS_PER_PROBE));
  }
}
