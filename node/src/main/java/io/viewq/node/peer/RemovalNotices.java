package io.viewq.node.peer;

import io.viewq.cluster.topology.Member;
import io.viewq.group.NodeId;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Counts the hellos which say that this node has been removed, while its own map says otherwise.
 * Such a node may run from an old image, beside others as old, and would serve what its successors
 * serve too. Any thread may call it.
 */
public final class RemovalNotices {
  /** A node that is leaving is about to get the map without it, and then drops its replicas. */
  private static final long LEAVING_MILLIS = 3_000;

  /** A removed node calls its peers far more often, so notices further apart are accidents. */
  private static final long FORGOTTEN_MILLIS = 60_000;

  private Consumer<NodeId> listener = _ -> {};
  private long firstMillis;
  private long lastMillis = Long.MIN_VALUE / 2;

  /** Names who is told once, with the last notice's sender, when the removal is certain. */
  public synchronized void onRemoval(Consumer<NodeId> newListener) {
    listener = newListener;
  }

  /**
   * One notice is not enough, since a hello has no checksum without TLS.
   *
   * @param self as this node's map has it
   */
  synchronized void heard(NodeId from, Optional<Member> self, long nowMillis) {
    boolean isFirst = nowMillis - lastMillis > FORGOTTEN_MILLIS;
    lastMillis = nowMillis;
    if (isFirst) {
      firstMillis = nowMillis;
    } else if (self.isPresent()
        && (self.get().state() != Member.State.LEAVING
            || nowMillis - firstMillis >= LEAVING_MILLIS)) {
      listener.accept(from);
      listener = _ -> {};
    }
  }
}
