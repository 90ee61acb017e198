package io.viewq.group;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Consecutive messages from one sender, all stamped with {@code after.timeMillis()}.
 *
 * @param local whether this very process multicast them, since it last installed a snapshot
 * @param messages slices of a shared array, to be read and never written
 * @param after the group's checkpoint once all of them are applied
 */
public record Delivery(NodeId sender, boolean local, List<ByteBuffer> messages, Checkpoint after) {
  public long sizeBytes() {
    long bytes = 0;
    for (ByteBuffer message : messages) {
      bytes += message.remaining();
    }
    return bytes;
  }

  /** Returns the position of the message with that offset in {@link #messages}. */
  public long positionOf(int offset) {
    return after.position() - messages.size() + 1 + offset;
  }
}
