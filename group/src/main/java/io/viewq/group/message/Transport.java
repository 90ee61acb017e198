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

  /** Whether the link's length explains why it is not clear: its quickest round trip is as long. */
  default boolean isOnlyFar(NodeId peer) {
    return false;
  }

  /** Whether what the peer sends is among what waits in the link, if that is not clear. */
  default boolean isLateFrom(NodeId peer) {
    return false;
  }

  /** Whether more bytes have lately come from the peer, for any group, than a bad link carries. */
  default boolean getsMuchFrom(NodeId peer) {
    return false;
  }

  /** Whether as many have lately reached the peer. */
  default boolean getsMuchTo(NodeId peer) {
    return false;
  }

  /** Whether more has lately reached all of a node's peers together than a bad uplink carries. */
  default boolean sendsMuch(NodeId node) {
    return false;
  }

  /** Whether as much has lately reached the node, which may be this one, from all of them. */
  default boolean receivesMuch(NodeId node) {
    return false;
  }
}
