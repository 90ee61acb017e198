package io.viewq.group.message;

import io.viewq.group.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

  /**
   * Copies a multicast to those peers without filling their links, so that the messages which later
   * carry it are short. It may do so for only some, or none.
   *
   * @param needed how many of them to wait for, however slow they are
   */
  default CompletableFuture<Void> preload(byte[] multicast, List<NodeId> peers, int needed) {
    return CompletableFuture.completedFuture(null);
  }
}
