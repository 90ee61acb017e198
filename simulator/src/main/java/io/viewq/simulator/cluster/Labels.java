package io.viewq.simulator.cluster;

import io.viewq.simulator.observe.MessageId;
import java.nio.ByteBuffer;

/** Puts a {@link MessageId} in front of a multicast, so that checkers can tell equal ones apart. */
final class Labels {
  private static final int BYTES = 2 * Integer.BYTES;

  private Labels() {}

  static byte[] attach(MessageId id, byte[] message) {
    return ByteBuffer.allocate(BYTES + message.length)
        .putInt(id.life())
        .putInt(id.sequence())
        .put(message)
        .array();
  }

  static MessageId read(ByteBuffer labelled) {
    ByteBuffer bytes = labelled.slice();
    return new MessageId(bytes.getInt(), bytes.getInt());
  }

  static ByteBuffer strip(ByteBuffer labelled) {
    return labelled.slice(labelled.position() + BYTES, labelled.remaining() - BYTES);
  }
}
