package io.viewq.group.log;

import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.group.Epoch;
import io.viewq.group.View;

/** One place in a group's log. The same bytes are sent, stored and hashed on every replica. */
public sealed interface Entry {
  Stamp stamp();

  byte[] bytes();

  /** Returns its length without compression. Every window and bound goes by this. */
  default int size() {
    return bytes().length;
  }

  /** Returns about how much heap it takes, with the objects that describe and hold it. */
  default int heapBytes() {
    return size() + 256;
  }

  /**
   * What the sequencer adds as it orders an entry.
   *
   * @param stableIndex how far its log was stable then; tells a restarted replica the same
   */
  record Stamp(Epoch epoch, long timeMillis, long stableIndex) {
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 96;

    public Entry on(Bundle bundle) {
      return decode(bundle.writeTo(header(bundle.packed().remaining()).flag(false)).toArray());
    }

    public Entry on(View view) {
      return decode(header(0).flag(true).view(view).toArray());
    }

    private Encoder header(int contentBytes) {
      Encoder out = new Encoder(HEADER_BYTES + contentBytes).number(VERSION);
      return out.epoch(epoch).number(timeMillis).number(stableIndex);
    }
  }

  /** Messages for the application. */
  record Messages(Stamp stamp, Bundle bundle, byte[] bytes) implements Entry {
    @Override
    public int size() {
      return bytes.length - bundle.packed().remaining() + bundle.size();
    }
  }

  /** A view, which counts from the moment that it is appended. */
  record ViewChange(Stamp stamp, View view, byte[] bytes) implements Entry {}

  static Entry decode(byte[] bytes) {
    Decoder in = new Decoder(bytes).version(Stamp.VERSION, "a log entry");
    Stamp stamp = new Stamp(in.epoch(), in.number(), in.number());
    return in.end(
        in.flag()
            ? new ViewChange(stamp, in.view(), bytes)
            : new Messages(stamp, Bundle.readFrom(in), bytes));
  }
}
