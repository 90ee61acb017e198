package io.viewq.protocol;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;

/**
 * Writes protobuf's fields in one pass, for the messages that are too frequent to be built as
 * objects or walked by reflection. Unlike protobuf's own writer, it need not be told the size of a
 * nested message in advance. It is for one thread, and for use again and again.
 */
public final class WireWriter {
  private static final int FIRST_BYTES = 512;

  /** It lets go of a larger array than this when it is cleared. */
  private static final int KEPT_BYTES = 64 << 10;

  /** A tag and a number. */
  private static final int MOST_HEAD_BYTES = 15;

  private byte[] bytes;
  private int size;

  public WireWriter() {
    this(FIRST_BYTES);
  }

  /** Begins with room for about that much. */
  public WireWriter(int capacity) {
    bytes = new byte[capacity + MOST_HEAD_BYTES];
  }

  /** Writes an integer, an enum or a bool. */
  public WireWriter number(int field, long value) {
    head(field, WIRETYPE_VARINT, value);
    return this;
  }

  /** The same for a field that is not {@code optional}, where 0 is left out. */
  public WireWriter numberUnlessZero(int field, long value) {
    return value == 0 ? this : number(field, value);
  }

  public WireWriter flagIfSet(int field, boolean value) {
    return value ? number(field, 1) : this;
  }

  public WireWriter text(int field, String value) {
    byte[] utf8 = value.getBytes(UTF_8);
    return bytes(field, utf8, 0, utf8.length);
  }

  public WireWriter bytes(int field, byte[] source, int offset, int length) {
    head(field, WIRETYPE_LENGTH_DELIMITED, length);
    return encoded(source, offset, length);
  }

  /** Appends fields that are encoded already. */
  public WireWriter encoded(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  public WireWriter encoded(ByteString fields) {
    reserve(fields.size());
    fields.copyTo(bytes, size);
    size += fields.size();
    return this;
  }

  /** Begins a nested message, and returns what {@link #end} takes. */
  public int begin(int field) {
    head(field, WIRETYPE_LENGTH_DELIMITED, 0);
    return size;
  }

  /** Fills in the message's length. If that takes more than one byte, the message moves up. */
  public void end(int start) {
    int length = size - start;
    int further = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
    if (further > 0) {
      reserve(further);
      System.arraycopy(bytes, start, bytes, start + further, length);
      size += further;
    }
    put(start - 1, length);
  }

  /** Returns the writer's own array, of which the first {@link #size} bytes are written. */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Takes back what has been written since it had that size. */
  public WireWriter truncate(int earlierSize) {
    size = earlierSize;
    return this;
  }

  public WireWriter clear() {
    size = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[FIRST_BYTES];
    }
    return this;
  }

  private void head(int field, int wireType, long value) {
    reserve(MOST_HEAD_BYTES);
    size = put(put(size, field << 3 | wireType), value);
  }

  /** Returns where the varint ends. */
  private int put(int start, long value) {
    int at = start;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
    return at + 1;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size + more + MOST_HEAD_BYTES);
    }
  }
}
