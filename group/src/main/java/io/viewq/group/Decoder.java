package io.viewq.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Reads what {@link Encoder} wrote. Bad input gives an {@link IllegalArgumentException}, and never
 * makes it allocate out of proportion to the input's size.
 */
public final class Decoder {
  private static final View.Cause[] CAUSES = View.Cause.values();

  private final byte[] in;
  private final int end;
  private int at;

  /**
   * Leaves the buffer as it is. One without an array is copied, since an array reads much faster.
   */
  public Decoder(ByteBuffer buffer) {
    if (buffer.hasArray()) {
      in = buffer.array();
      at = buffer.arrayOffset() + buffer.position();
    } else {
      in = new byte[buffer.remaining()];
      buffer.get(buffer.position(), in);
    }
    end = at + buffer.remaining();
  }

  public Decoder(byte[] in) {
    this.in = in;
    end = in.length;
  }

  public static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }

  public Decoder version(int known, String what) {
    var _ = versionBetween(known, known, what);
    return this;
  }

  public int versionBetween(int oldest, int newest, String what) {
    long version = number();
    if (version < oldest || version > newest) {
      throw new IllegalArgumentException(
          "%s has format version %d; this program reads %d".formatted(what, version, newest));
    }
    return (int) version;
  }

  public boolean hasMore() {
    return at < end;
  }

  public long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      require(shift < Long.SIZE && at < end, "a number does not end");
      byte next = in[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Reads a number that cannot be negative, such as an index. */
  public long natural() {
    long value = number();
    require(value >= 0, "a number is negative");
    return value;
  }

  /** Reads a number from 0 to {@code max}. */
  public int upTo(int max) {
    long value = number();
    require(value >= 0 && value <= max, "a number is out of range");
    return (int) value;
  }

  public boolean flag() {
    return upTo(1) == 1;
  }

  public <T> T choice(T[] values) {
    return values[upTo(values.length - 1)];
  }

  /** Returns a window on the input, not a copy. */
  public ByteBuffer slice() {
    int length = length();
    at += length;
    return ByteBuffer.wrap(in).slice(at - length, length);
  }

  public byte[] bytes() {
    int length = length();
    at += length;
    return Arrays.copyOfRange(in, at - length, at);
  }

  public String text() {
    return new String(bytes(), UTF_8);
  }

  public NodeId node() {
    return new NodeId(upTo(Integer.MAX_VALUE));
  }

  public Epoch epoch() {
    return new Epoch(number(), number());
  }

  public Incarnation incarnation() {
    return new Incarnation(number(), number());
  }

  public Wish wish() {
    return new Wish(natural(), list(Decoder::node));
  }

  public Lineup lineup() {
    return new Lineup(natural(), list(Decoder::node), flag() ? node() : null, wish());
  }

  public View view() {
    return new View(
        number(),
        number(),
        epoch(),
        node(),
        list(Decoder::node),
        new Roster(lineup(), list(it -> new Roster.Admission(it.node(), it.incarnation()))),
        choice(CAUSES),
        text(),
        flag(),
        number(),
        number());
  }

  public <T> List<T> list(Function<Decoder, T> element) {
    int count = length();
    List<T> values = new ArrayList<>(count);
    while (values.size() < count) {
      values.add(element.apply(this));
    }
    return values;
  }

  /** Returns the value once it is sure that no input is left over. */
  public <T> T end(T value) {
    require(at == end, "bytes are left over");
    return value;
  }

  private int length() {
    int length = upTo(Integer.MAX_VALUE);
    require(length <= end - at, "a length runs past the end");
    return length;
  }
}
