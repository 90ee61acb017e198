package io.viewq.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.viewq.group.Invariant;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link RowWriter} wrote, with the methods of the same names, in the same order. Rows
 * are behind checksums, so a malformed one is a bug, and gives an {@link Invariant.Violation}.
 */
public final class RowReader {
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private byte[] bytes;
  private int end;
  private int offset;

  public RowReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  /** Reads the part of the array from one offset up to another. */
  public RowReader(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.offset = from;
    this.end = to;
  }

  /** Goes on in that part of another array. */
  public void moveTo(byte[] other, int from, int to) {
    bytes = other;
    offset = from;
    end = to;
  }

  /** Goes on at what {@link #offset} has returned. */
  public RowReader seek(int earlierOffset) {
    offset = earlierOffset;
    return this;
  }

  /** Returns the array that it reads, which must not be changed. */
  public byte[] array() {
    return bytes;
  }

  /** Returns where in the {@link #array} the next field begins. */
  public int offset() {
    return offset;
  }

  public long unsigned() {
    int at = offset;
    if (at < end && bytes[at] >= 0) {
      offset = at + 1;
      return bytes[at];
    }
    return longerUnsigned();
  }

  // It is apart so that the compiler inlines the rest.
  private long longerUnsigned() {
    byte[] source = bytes;
    int at = offset;
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && at < end; shift += 7) {
      byte b = source[at++];
      value |= (b & 0x7FL) << shift;
      if (b >= 0) {
        offset = at;
        return value;
      }
    }
    throw malformed("a number does not end");
  }

  public int unsignedInt() {
    return upTo(Integer.MAX_VALUE);
  }

  /** Reads a number from 0 to {@code max}. Whatever sizes an allocation must have a bound. */
  public int upTo(int max) {
    long value = unsigned();
    if (value < 0 || value > max) {
      throw malformed("a number is out of range");
    }
    return (int) value;
  }

  public int remaining() {
    return end - offset;
  }

  /** Returns a field that must be there. */
  public static <T> T present(@Nullable T field) {
    if (field == null) {
      throw malformed("a field is missing");
    }
    return field;
  }

  public long signed() {
    long zigzag = unsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public long fixed() {
    return (long) Key.WORDS.get(bytes, advance(Long.BYTES));
  }

  public int fixedInt() {
    return (int) INTS.get(bytes, advance(Integer.BYTES));
  }

  public boolean flag() {
    return unsigned() != 0;
  }

  public String text() {
    return present(optionalText());
  }

  public @Nullable String optionalText() {
    int length = unsignedInt() - 1;
    if (length <= 0) {
      return length < 0 ? null : "";
    }
    return new String(bytes, advance(length), length, UTF_8);
  }

  public Name name() {
    return present(optionalName());
  }

  public @Nullable Name optionalName() {
    int length = unsignedInt() - 1;
    return length < 0 ? null : Name.of(bytes, advance(length), length);
  }

  public ByteString bytes() {
    return present(optionalBytes());
  }

  public @Nullable ByteString optionalBytes() {
    int length = unsignedInt() - 1;
    return length < 0 ? null : ByteString.copyFrom(bytes, advance(length), length);
  }

  /** Reads a number, and then that many elements. */
  public <T> List<T> list(Function<RowReader, T> element) {
    int size = upTo(remaining());
    List<T> elements = new ArrayList<>(size);
    while (elements.size() < size) {
      elements.add(element.apply(this));
    }
    return elements;
  }

  /** Reads a message that was written as {@link #bytes}. */
  public <T> T message(Parser<T> parser) {
    try {
      return parser.parseFrom(bytes());
    } catch (InvalidProtocolBufferException e) {
      throw malformed(e.toString());
    }
  }

  public void raw(byte[] target, int targetOffset, int length) {
    System.arraycopy(bytes, advance(length), target, targetOffset, length);
  }

  /** Returns all that has not been read. That may be the row's own array, which must not change. */
  public byte[] rest() {
    int start = advance(remaining());
    return start == 0 && end == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, end);
  }

  /** Reads a length, and returns a reader of that many further bytes. */
  public RowReader part() {
    int start = advance(unsignedInt());
    return new RowReader(bytes, start, offset);
  }

  /** Passes over what {@link #part} would return, and returns its length. */
  public int skipPart() {
    int length = unsignedInt();
    advance(length);
    return length;
  }

  /** Reads what {@link #part} would return, and returns whether it is these bytes. */
  public boolean isPart(byte[] expected) {
    return Arrays.equals(bytes, advance(unsignedInt()), offset, expected, 0, expected.length);
  }

  /** Passes over an optional text, and returns whether it was there. */
  public boolean skipText() {
    return passOptionalText() >= 0;
  }

  /** Passes over a text, which then ends at the {@link #offset}, and returns its length. */
  public int passText() {
    int length = passOptionalText();
    if (length < 0) {
      throw malformed("a field is missing");
    }
    return length;
  }

  /** The same, but it returns -1 for one that is absent. */
  public int passOptionalText() {
    int length = unsignedInt() - 1;
    advance(Math.max(length, 0));
    return length;
  }

  /** Reads an optional text, and returns whether it is this one. */
  public boolean isText(byte[] utf8) {
    int length = unsignedInt() - 1;
    return length >= 0 && Arrays.equals(bytes, advance(length), offset, utf8, 0, utf8.length);
  }

  public boolean hasMore() {
    return offset < end;
  }

  private int advance(int length) {
    if (length > remaining()) {
      throw malformed("a field runs past the end");
    }
    int start = offset;
    offset += length;
    return start;
  }

  public static Invariant.Violation malformed(String problem) {
    return new Invariant.Violation("a stored row is malformed: " + problem);
  }
}
