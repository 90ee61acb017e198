package io.viewq.storage.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The prefix of one copy of one group's keys. A snapshot is received into a new generation, beside
 * the one in use.
 */
record KeySpace(int group, int generation) {
  static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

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
    byte[] qualified = new byte[PREFIX_BYTES + key.length];
    INTS.set(qualified, 0, group);
    INTS.set(qualified, Integer.BYTES, generation);
    System.arraycopy(key, 0, qualified, PREFIX_BYTES, key.length);
    return qualified;
  }
}
