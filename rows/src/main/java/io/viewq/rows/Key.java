package io.viewq.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A store key: a tag byte that says what kind of row it names, then numbers and texts. Numbers sort
 * as their values do, and no field's encoding is a prefix of another's.
 *
 * <p>A key that has been used with a {@link RowCache} remembers where its row is. Whoever keeps the
 * key therefore reaches the row without a search, and must not share the key with another cache.
 */
public final class Key implements Comparable<Key> {
  /** A number's first byte is this plus its length, or less than this if it is negative. */
  private static final int ZERO = 0x80;

  /** Ends a text. UTF-8 never has it. */
  private static final byte END = (byte) 0xFF;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int USUAL_BYTES = 16;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;

  /** Is 0 until it is asked for. Threads that race to set it agree. */
  private int hash;

  /** Saves whoever only weighs the key a cache miss on its array. */
  private final int length;

  /** See {@link Slot#beRememberedBy}. */
  @Nullable Slot slot;

  private Key(byte[] bytes) {
    this.bytes = bytes;

    this.length = bytes.length;
  }

  /** Begins a key with a tag from 0 to 255. */
  public static Builder tagged(int tag) {
    return new Builder(tag);
  }

  /** Returns the key with a tag and two texts. */
  public static Key of(int tag, String first, String second) {
    byte[] utf8 = second.getBytes(UTF_8);
    return of(tag, first.getBytes(UTF_8), utf8, 0, utf8.length);
  }

  public static Key of(int tag, Name first, Name second) {
    return of(tag, first, second.utf8(), 0, second.length());
  }

  /** The same, with the second text in a part of an array. */
  public static Key of(int tag, Name first, byte[] second, int from, int length) {
    return of(tag, first.utf8(), second, from, length);
  }

  /** The same, with the second text read from a row, and not decoded. */
  public static Key of(int tag, Name first, RowReader second) {
    int length = second.upTo(second.remaining()) - 1;
    if (length < 0) {
      throw RowReader.malformed("a field is missing");
    }
    byte[] bytes = new byte[lengthOf(first.utf8(), length)];
    second.raw(bytes, frame(bytes, tag, first.utf8(), length), length);
    return new Key(bytes);
  }

  private static Key of(int tag, byte[] first, byte[] second, int from, int length) {
    byte[] bytes = new byte[lengthOf(first, length)];
    System.arraycopy(second, from, bytes, frame(bytes, tag, first, length), length);
    return new Key(bytes);
  }

  static int lengthOf(byte[] first, int secondLength) {
    return first.length + secondLength + 3;
  }

  /** Writes all of a key of two texts but the second, and returns where that belongs. */
  static int frame(byte[] target, int tag, byte[] first, int secondLength) {
    target[0] = (byte) tag;
    int at = putText(first, target, 1);
    target[at + secondLength] = END;
    return at;
  }

  /** See {@link Slot#hasTexts}. */
  static boolean hasTexts(
      byte[] key, byte[] texts, int firstAt, int firstLength, int secondAt, int secondLength) {
    int firstEnd = 1 + firstLength;
    return key.length == firstEnd + secondLength + 2
        && key[firstEnd] == END
        && Arrays.equals(key, 1, firstEnd, texts, firstAt, firstAt + firstLength)
        && Arrays.equals(
            key, firstEnd + 1, key.length - 1, texts, secondAt, secondAt + secondLength);
  }

  /** Returns the key with the same fields and another tag. */
  public Key withTag(int tag) {
    byte[] other = bytes.clone();
    other[0] = (byte) tag;
    return new Key(other);
  }

  /** Returns the second text of a key that was made {@link #of} two. */
  public String secondText() {
    return fields().skipText().text();
  }

  /** Appends that text to a row, and returns the row's writer. */
  public RowWriter copySecondText(RowWriter out) {
    int start = fields().skipText().offset;
    return out.text(bytes, start, length - 1 - start);
  }

  /** Returns where the next field begins. */
  private static int putText(byte[] utf8, byte[] target, int offset) {
    System.arraycopy(utf8, 0, target, offset, utf8.length);
    target[offset + utf8.length] = END;
    return offset + utf8.length + 1;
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

  /** Whether it is in {@code [from, to)}. */
  boolean isIn(Key from, Key to) {
    return from.compareTo(this) <= 0 && compareTo(to) < 0;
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
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    int known = hash;
    if (known == 0) {
      known = hash = hash(0, bytes, 0, bytes.length);
    }
    return known;
  }

  /** Returns a hash of two numbers. */
  public static int hashOf(long first, long second) {
    return (int) mix(mix(first) ^ second);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }

  /**
   * Mixes in eight bytes at a time. With {@link Arrays#hashCode}'s small multiplier, consecutive
   * numbers would collide.
   */
  static int hash(long seed, byte[] bytes, int from, int to) {
    long hash = seed + (to - from);
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = mix(hash ^ (long) WORDS.get(bytes, at));
    }
    long rest = 0;
    for (; at < to; at++) {
      rest = (rest << Byte.SIZE) | (bytes[at] & 0xFF);
    }
    return (int) mix(hash ^ rest);
  }

  private static long mix(long word) {
    return Math.multiplyHigh(word, GOLDEN_RATIO) ^ (word * GOLDEN_RATIO);
  }

  /** Appends a key's fields. */
  public static final class Builder {
    private byte[] bytes;
    private int size;

    private Builder(int tag) {
      bytes = new byte[USUAL_BYTES];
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

    public Builder text(String value) {
      return text(value.getBytes(UTF_8));
    }

    public Builder text(Name value) {
      return text(value.utf8());
    }

    private Builder text(byte[] utf8) {
      reserve(utf8.length + 1);
      size = putText(utf8, bytes, size);
      return this;
    }

    /** Appends all the fields of another key. */
    public Builder fieldsOf(Key other) {
      reserve(other.length - 1);
      append(other.bytes, 1);
      return this;
    }

    public Key build() {
      return new Key(size == bytes.length ? bytes : Arrays.copyOf(bytes, size));
    }

    private void append(byte[] source, int from) {
      System.arraycopy(source, from, bytes, size, source.length - from);
      size += source.length - from;
    }

    private void reserve(int more) {
      if (size + more > bytes.length) {
        bytes = Arrays.copyOf(bytes, size + more);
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
      int start = offset;
      return new String(bytes, start, skipText().offset - 1 - start, UTF_8);
    }

    public Name name() {
      int start = offset;
      return Name.of(bytes, start, skipText().offset - 1 - start);
    }

    public Reader skipText() {
      int at = offset;
      for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
        long word = (long) WORDS.get(bytes, at);
        // The lowest bit of this is in the first byte that has all its bits.
        long ends = (~word - LOW_BITS) & word & HIGH_BITS;
        if (ends != 0) {
          offset = at + Long.numberOfTrailingZeros(ends) / Byte.SIZE + 1;
          return this;
        }
      }

      while (bytes[at] != END) {
        at++;
      }
      offset = at + 1;
      return this;
    }
  }
}
