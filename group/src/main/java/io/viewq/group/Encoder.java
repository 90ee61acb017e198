package io.viewq.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Writes the values that the group's formats are made of. {@link Decoder} reads them. */
public final class Encoder {
  private static final int MAX_NUMBER_BYTES = 10;

  private byte[] bytes;
  private int size;

  public Encoder(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  /** Writes seven bits to a byte, so small numbers are short. */
  public Encoder number(long value) {
    reserve(MAX_NUMBER_BYTES);
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      bytes[size++] = (byte) (value | 0x80);
    }
    bytes[size++] = (byte) value;
    return this;
  }

  public Encoder flag(boolean value) {
    return number(value ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal") // Each such enum says that its order is part of the format.
  public Encoder choice(Enum<?> value) {
    return number(value.ordinal());
  }

  public Encoder bytes(ByteBuffer value) {
    int length = value.remaining();
    number(length).reserve(length);
    value.get(value.position(), bytes, size, length);
    size += length;
    return this;
  }

  public Encoder bytes(byte[] value) {
    return bytes(ByteBuffer.wrap(value));
  }

  public Encoder text(String value) {
    return bytes(value.getBytes(UTF_8));
  }

  public Encoder node(NodeId node) {
    return number(node.number());
  }

  public Encoder epoch(Epoch epoch) {
    return number(epoch.counter()).number(epoch.nonce());
  }

  public Encoder incarnation(Incarnation incarnation) {
    return number(incarnation.disk()).number(incarnation.start());
  }

  public Encoder wish(Wish wish) {
    return number(wish.version()).list(wish.replicas(), Encoder::node);
  }

  public Encoder lineup(Lineup lineup) {
    NodeId recruit = lineup.recruit();
    number(lineup.generation()).list(lineup.replicas(), Encoder::node).flag(recruit != null);
    return (recruit == null ? this : node(recruit)).wish(lineup.wish());
  }

  public Encoder view(View view) {
    return number(view.id())
        .number(view.index())
        .epoch(view.epoch())
        .node(view.sequencer())
        .list(view.members(), Encoder::node)
        .lineup(view.lineup())
        .list(
            view.roster().admissions(),
            (out, it) -> out.node(it.node()).incarnation(it.incarnation()))
        .choice(view.cause())
        .text(view.reason())
        .flag(view.founded())
        .number(view.outageMillis())
        .number(view.downtimeMillis());
  }

  public <T> Encoder list(List<T> values, BiConsumer<Encoder, T> element) {
    number(values.size());
    for (T value : values) {
      element.accept(this, value);
    }
    return this;
  }

  /** Forgets what was written, and keeps its room. */
  public Encoder clear() {
    size = 0;
    return this;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Returns what was written, without copying it. */
  public ByteBuffer toBuffer() {
    return ByteBuffer.wrap(bytes, 0, size);
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    }
  }
}
