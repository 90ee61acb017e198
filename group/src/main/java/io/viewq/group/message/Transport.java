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
   * Whether messages to or from the peer are waiting behind others, for over a tenth of a second.
   * Such time does not count as the peer's silence, so this must be false now and then: at least
   * once in each round trip, and whenever the link is down.
   */
  default boolean isBehind(NodeId peer) {
    return false;
  }
}
