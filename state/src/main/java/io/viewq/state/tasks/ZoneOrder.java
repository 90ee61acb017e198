package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Sorts an index's entries by the first 16 bytes of their zones' names, which is what a rank has
 * room for. The zones with a given prefix are then one run of the index.
 */
final class ZoneOrder {
  private static final int BYTES = 2 * Long.BYTES;

  private ZoneOrder() {}

  static Rank rank(String zone, long ticket) {
    return padded(zone, (byte) 0, ticket);
  }

  static Rank firstWith(String prefix) {
    return rank(prefix, 0);
  }

  static Rank lastWith(String prefix) {
    return padded(prefix, (byte) 0xFF, Long.MAX_VALUE);
  }

  private static Rank padded(String name, byte padding, long ticket) {
    byte[] utf8 = name.getBytes(UTF_8);
    byte[] head = Arrays.copyOf(utf8, BYTES);
    Arrays.fill(head, Math.min(utf8.length, BYTES), BYTES, padding);
    ByteBuffer words = ByteBuffer.wrap(head);
    // Ranks compare as signed numbers, and bytes as unsigned ones.
    return new Rank(words.getLong() ^ Long.MIN_VALUE, words.getLong() ^ Long.MIN_VALUE, 0, ticket);
  }
}
