package io.viewq.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes a row's fields compactly and without names, for {@link RowReader} to read in order. */
public final class RowWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private static final int FIRST_BYTES = 128;

  /** A writer that is kept for reuse lets go of a larger array than this. */
  private static final int KEPT_BYTES = 64 << 10;

  private byte[] bytes;
  private int size;

  public RowWriter() {
    this(FIRST_BYTES);
  }

  /** Begins with room for that much. */
  public RowWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /** Goes on after a row. It copies the array before it adds anything. */
  public static RowWriter after(byte[] row) {
    RowWriter out = new RowWriter(0);
    out.bytes = row;
    out.size = row.length;
    return out;
  }

  /** Appends any long; those from 0 to 127 take one byte, and negative ones ten. */
  public RowWriter unsigned(long value) {
    if (value >>> 7 != 0 || size == bytes.length) {
      return longerUnsigned(value);
    }
    bytes[size++] = (byte) value;
    return this;
  }

  // It is apart so that the compiler inlines the rest.
  private RowWriter longerUnsigned(long value) {
    reserve(MAX_VARINT_BYTES);
    byte[] target = bytes;
    int at = size;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      target[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[at] = (byte) rest;
    size = at + 1;
    return this;
  }

  /** Returns how many bytes {@link #unsigned} appends. */
  public static int sizeOf(long value) {
    return CodedOutputStream.computeUInt64SizeNoTag(value);
  }

  /** Appends any long; those from -64 to 63 take one byte. */
  public RowWriter signed(long value) {
    return unsigned((value << 1) ^ (value >> 63));
  }

  /** Appends any long in eight bytes, which suits hashes. */
  public RowWriter fixed(long value) {
    reserve(Long.BYTES);
    Key.WORDS.set(bytes, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Appends any int in four bytes. */
  public RowWriter fixedInt(int value) {
    reserve(Integer.BYTES);
    RowReader.INTS.set(bytes, size, value);
    size += Integer.BYTES;
    return this;
  }

  public RowWriter flag(boolean value) {
    return unsigned(value ? 1 : 0);
  }

  public RowWriter text(String value) {
    return optionalText(value);
  }

  public RowWriter optionalText(@Nullable String value) {
    if (value == null) {
      return unsigned(0);
    }

    byte[] utf8 = value.getBytes(UTF_8);
    return text(utf8, 0, utf8.length);
  }

  public RowWriter name(Name value) {
    return text(value.utf8(), 0, value.length());
  }

  public RowWriter optionalName(@Nullable Name value) {
    return value == null ? unsigned(0) : name(value);
  }

  public RowWriter text(byte[] utf8, int offset, int length) {
    return unsigned(length + 1L).raw(utf8, offset, length);
  }

  public RowWriter bytes(ByteString value) {
    return optionalBytes(value);
  }

  public RowWriter optionalBytes(@Nullable ByteString value) {
    if (value == null) {
      return unsigned(0);
    }
    unsigned(value.size() + 1L).reserve(value.size());
    value.copyTo(bytes, size);
    size += value.size();
    return this;
  }

  /** Appends bytes without their length. */
  public RowWriter raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  /** Moves all that another writer has here, without its length, and leaves that one empty. */
  public RowWriter take(RowWriter other) {
    raw(other.bytes, 0, other.size);
    other.clear();
    return this;
  }

  /** Begins what {@link RowReader#part} reads. Returns what {@link #endPart} takes. */
  public int beginPart() {
    return unsigned(0).size;
  }

  public void endPart(int start) {
    fillIn(start - 1, size - start);
  }

  /** Makes room for that many bytes in all, and no more. */
  public void resize(int capacity) {
    if (capacity != bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, capacity));
    }
  }

  /** Drops all but that many bytes. */
  public RowWriter truncate(int kept) {
    size = kept;
    return this;
  }

  /** Replaces the number of one byte at that offset, which was written in place of this one. */
  public void fillIn(int offset, long value) {
    int more = sizeOf(value) - 1;
    reserve(MAX_VARINT_BYTES + more);
    if (more > 0) {
      System.arraycopy(bytes, offset + 1, bytes, offset + 1 + more, size - offset - 1);
    }
    int end = size + more;
    truncate(offset).unsigned(value);
    size = end;
  }

  /** Returns the writer's own array, whose first {@link #size} bytes are the row so far. */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  /** Returns the row and leaves the writer empty, ready for the next. */
  public byte[] finish() {
    byte[] row = Arrays.copyOf(bytes, size);
    clear();
    return row;
  }

  public void clear() {
    size = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[FIRST_BYTES];
    }
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size + more);
    }
  }
}
