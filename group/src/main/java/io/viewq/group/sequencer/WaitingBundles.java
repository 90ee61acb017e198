package io.viewq.group.sequencer;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.log.Bundle;
import io.viewq.group.message.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The bundles that wait for their place at the sequencer. It takes each sender's bundles once and
 * in turn, and none from outside the view. Each sender's window bounds what waits here.
 */
final class WaitingBundles {
  /** Senders are remembered for the whole epoch, so past this many the sequencer starts another. */
  private static final int MAX_SENDERS = 10_000;

  private final Deque<Bundle> waiting = new ArrayDeque<>();
  private final Map<Long, Long> lastTaken = new HashMap<>();
  private final Map<NodeId, Long> removedInView = new HashMap<>();

  void offer(Message.Submit submit, View view) {
    Bundle bundle = submit.bundle();
    // The second test keeps a removed member's late message out even after the node has rejoined.
    if (view.members().contains(bundle.node())
        && submit.viewId() > removedInView.getOrDefault(bundle.node(), 0L)
        && bundle.number() == lastTaken.getOrDefault(bundle.sender(), submit.inherited()) + 1) {
      lastTaken.put(bundle.sender(), bundle.number());
      waiting.add(bundle);
    }
  }

  Bundle next() {
    return waiting.remove();
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean isExhausted() {
    return lastTaken.size() > MAX_SENDERS;
  }

  /** Drops what a member had waiting when that view removed it. It resends if it rejoins. */
  void remove(NodeId member, View view) {
    removedInView.put(member, view.id());
    for (Bundle bundle : waiting) {
      if (bundle.node().equals(member)) {
        lastTaken.merge(bundle.sender(), bundle.number() - 1, Math::min);
      }
    }
    waiting.removeIf(bundle -> bundle.node().equals(member));
  }
}
