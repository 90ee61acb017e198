package io.viewq.dispatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what {@link RowWriter} wrote, with the methods of the same names, in the same order. */
public final class RowReader {
  private final byte[] bytes;
  private int offset;

  public RowReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public long unsigned() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte b = bytes[offset++];
      value |= (b & 0x7FL) << shift;
      if (b >= 0) {
        return value;
      }
    }
  }

  public int unsignedInt() {
    return Math.toIntExact(unsigned());
  }

  public long signed() {
    long zigzag = unsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public boolean flag() {
    return unsigned() != 0;
  }

  public String text() {
    return requireNonNull(optionalText());
  }

  public @Nullable String optionalText() {
    int length = unsignedInt() - 1;
    return length < 0 ? null : new String(bytes, advance(length), length, UTF_8);
  }

  public ByteString bytes() {
    return requireNonNull(optionalBytes());
  }

  public @Nullable ByteString optionalBytes() {
    int length = unsignedInt() - 1;
    return length < 0 ? null : ByteString.copyFrom(bytes, advance(length), length);
  }

  public void raw(byte[] target, int targetOffset, int length) {
    System.arraycopy(bytes, advance(length), target, targetOffset, length);
  }

  /** Returns all that has not been read. */
  public byte[] rest() {
    return Arrays.copyOfRange(bytes, advance(bytes.length - offset), bytes.length);
  }

  public boolean hasMore() {
    return offset < bytes.length;
  }

  private int advance(int length) {
    int start = offset;
    offset += length;
    return start;
  }
}
