package io.viewq.group.message;

import io.viewq.group.NodeId;

/**
 * Carries one group's messages between its replicas, through {@link Message#encode}. It may lose,
 * delay, repeat or reorder them, but never alters one.
 */
public interface Transport {
  void send(NodeId to, Message message);

  /** Whether the link's buffer can take more bulk data. Small messages are sent regardless. */
  boolean hasRoom(NodeId to);

  /**
   * Time in which a link is {@link Flow#BEHIND} does not count as the peer's silence. So it must be
   * {@link Flow#CLEAR} for a moment in each round trip, and when it is new.
   */
  default Flow flowTo(NodeId peer) {
    return Flow.CLEAR;
  }
}
