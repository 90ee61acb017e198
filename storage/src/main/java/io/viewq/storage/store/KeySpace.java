package io.viewq.storage.store;

import java.nio.ByteBuffer;

/**
 * The prefix of one copy of one group's keys. A snapshot is received into a new generation, beside
 * the one in use.
 */
record KeySpace(int group, int generation) {
  static final int PREFIX_BYTES = 2 * Integer.BYTES;

  static KeySpace fromPrefix(ByteBuffer bytes) {
    return new KeySpace(bytes.getInt(), bytes.getInt());
  }

  /** Returns the lowest key in this space. */
  byte[] prefix() {
    return qualify(new byte[0]);
  }

  /** Returns the lowest key after this space. */
  byte[] end() {
    return new KeySpace(group, Math.incrementExact(generation)).prefix();
  }

  byte[] qualify(byte[] key) {
    return ByteBuffer.allocate(PREFIX_BYTES + key.length)
        .putInt(group)
        .putInt(generation)
        .put(key)
        .array();
  }
}
