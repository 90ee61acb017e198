package io.viewq.storage.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.rocksdb.WriteBatch;

/**
 * Builds a write batch in RocksDB's serialized form, which is the format of its write-ahead log and
 * so is stable. A whole batch then costs two native calls, not one for each row.
 */
final class BatchBuilder {
  private static final byte[] NO_PREFIX = new byte[0];

  private static final int COUNT_OFFSET = Long.BYTES; // It follows a sequence number.
  private static final int HEADER_BYTES = COUNT_OFFSET + Integer.BYTES;
  private static final byte DELETE = 0x4;
  private static final byte PUT = 0x5;
  private static final byte DELETE_RANGE = 0xE;
  private static final int MAX_VARINT_BYTES = 5;

  private byte[] bytes = new byte[16 << 10];
  private int size = HEADER_BYTES;
  private int count;

  void put(int family, byte[] prefix, byte[] key, byte[] value) {
    begin(PUT, family);
    add(prefix, key);
    add(NO_PREFIX, value);
  }

  void delete(int family, byte[] prefix, byte[] key) {
    begin(DELETE, family);
    add(prefix, key);
  }

  void deleteRange(int family, byte[] from, byte[] to) {
    begin(DELETE_RANGE, family);
    add(NO_PREFIX, from);
    add(NO_PREFIX, to);
  }

  WriteBatch build() {
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(COUNT_OFFSET, count);
    return new WriteBatch(Arrays.copyOf(bytes, size));
  }

  private void begin(byte operation, int family) {
    reserve(1 + MAX_VARINT_BYTES);
    bytes[size++] = operation;
    addVarint(family);
    count++;
  }

  private void add(byte[] head, byte[] tail) {
    reserve(MAX_VARINT_BYTES + head.length + tail.length);
    addVarint(head.length + tail.length);
    System.arraycopy(head, 0, bytes, size, head.length);
    System.arraycopy(tail, 0, bytes, size + head.length, tail.length);
    size += head.length + tail.length;
  }

  private void addVarint(int value) {
    int rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }

  private void reserve(int moreBytes) {
    if (size + moreBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + moreBytes, 2 * bytes.length));
    }
  }
}
