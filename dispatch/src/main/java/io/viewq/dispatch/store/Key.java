package io.viewq.dispatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A store key: a tag byte that says what kind of row it names, then numbers and texts. Keys with
 * the same tag sort as their fields do, and no field's encoding is a prefix of another's.
 *
 * <p>A key that has been used with a {@link RowCache} remembers where its row is. Whoever keeps the
 * key therefore reaches the row without a search, and must not share the key with another cache.
 */
public final class Key implements Comparable<Key> {
  /** A number's first byte is this plus its length, or less than this if it is negative. */
  private static final int ZERO = 0x80;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int hash;

  /** Saves whoever only weighs the key a cache miss on its array. */
  private final int length;

  /** Only {@link RowCache} uses it. */
  RowCache.@Nullable Slot<?> slot;

  private Key(byte[] bytes) {
    this.bytes = bytes;
    this.hash = hash(bytes);
    this.length = bytes.length;
  }

  /** Begins a key with a tag from 0 to 255. */
  public static Builder tagged(int tag) {
    return new Builder(tag);
  }

  /** Wraps what {@link #bytes} returned. The array must not be changed. */
  public static Key wrap(byte[] bytes) {
    return new Key(bytes);
  }

  /** Returns the key's own array, which must not be changed. */
  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return length;
  }

  /** Returns a reader of the fields after the tag. */
  public Reader fields() {
    return new Reader(bytes);
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }

  /**
   * Mixes in eight bytes at a time. With {@link Arrays#hashCode}'s small multiplier, consecutive
   * numbers would collide.
   */
  private static int hash(byte[] bytes) {
    long hash = bytes.length;
    int at = 0;
    for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
      hash = mix(hash ^ (long) WORDS.get(bytes, at));
    }
    long rest = 0;
    for (; at < bytes.length; at++) {
      rest = (rest << Byte.SIZE) | (bytes[at] & 0xFF);
    }
    return (int) mix(hash ^ rest);
  }

  private static long mix(long word) {
    return Math.multiplyHigh(word, GOLDEN_RATIO) ^ (word * GOLDEN_RATIO);
  }

  /** Appends a key's fields. */
  public static final class Builder {
    private byte[] bytes = new byte[48];
    private int size;

    private Builder(int tag) {
      bytes[size++] = (byte) tag;
    }

    /** Appends any long, in one to nine bytes. */
    public Builder number(long value) {
      int length = (Long.SIZE + 7 - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / 8;
      reserve(1 + length);
      bytes[size++] = (byte) (value < 0 ? ZERO - 1 - length : ZERO + length);
      for (int i = length - 1; i >= 0; i--) {
        bytes[size++] = (byte) (value >> (8 * i));
      }
      return this;
    }

    /** Appends any text. UTF-8 has no byte 0xFF, so adding one to each frees 0 to end it. */
    public Builder text(String value) {
      byte[] utf8 = value.getBytes(UTF_8);
      reserve(utf8.length + 1);
      for (int i = 0; i < utf8.length; i++) {
        bytes[size + i] = (byte) (utf8[i] + 1);
      }
      size += utf8.length;
      bytes[size++] = 0;
      return this;
    }

    public Key build() {
      return new Key(Arrays.copyOf(bytes, size));
    }

    private void reserve(int more) {
      if (size + more > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * size + more);
      }
    }
  }

  /** Reads a key's fields in the order in which they were appended. */
  public static final class Reader {
    private final byte[] bytes;
    private int offset = 1;

    private Reader(byte[] bytes) {
      this.bytes = bytes;
    }

    public long number() {
      int first = bytes[offset++] & 0xFF;
      boolean negative = first < ZERO;
      long value = negative ? -1 : 0;
      for (int left = negative ? ZERO - 1 - first : first - ZERO; left > 0; left--) {
        value = (value << 8) | (bytes[offset++] & 0xFF);
      }
      return value;
    }

    public String text() {
      byte[] utf8 = new byte[bytes.length - offset];
      int length = 0;
      for (byte b = bytes[offset++]; b != 0; b = bytes[offset++]) {
        utf8[length++] = (byte) (b - 1);
      }
      return new String(utf8, 0, length, UTF_8);
    }
  }
}
