package io.viewq.group;

import java.nio.ByteBuffer;

/** What a group's replicas say to each other. */
public interface Message {
  /** No encoded message is larger. */
  int MAX_BYTES = 8 << 20;

  default byte[] encode() {
    throw new UnsupportedOperationException();
  }

  /**
   * Reads all that remains of the buffer, and keeps no reference to it.
   *
   * @throws IllegalArgumentException if it is not a message
   */
  static Message decode(ByteBuffer bytes) {
    throw new UnsupportedOperationException();
  }
}
