package io.viewq.storage.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The one checksum of every format here. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC-32C of the bytes in {@code [from, to)}. */
  public static int crc(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }

  /** Returns the CRC-32C of what remains of the buffer, which it consumes. */
  public static int crc(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
