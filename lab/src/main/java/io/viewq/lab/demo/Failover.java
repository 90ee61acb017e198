package io.viewq.lab.demo;

import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.Inspector.View;
import io.viewq.admin.local.Inspector.ViewChange;
import io.viewq.admin.local.LocalCluster;
import io.viewq.lab.load.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What became of the operations that a dead sequencer left unanswered. An operation's position,
 * against that of the view which replaced the sequencer, shows on which side it was ordered.
 *
 * @param groups how many groups have a new sequencer
 * @param replayed ordered by the dead sequencer, and answered from the stored result
 * @param retried ordered only by its successor
 */
record Failover(int groups, List<Case> replayed, List<Case> retried) {
  /** An interrupted operation, and the view that gave its group a new sequencer. */
  record Case(Exchange exchange, ViewChange view) {}

  static Failover of(
      LocalCluster cluster, String victim, Map<Integer, View> before, List<Exchange> inFlight)
      throws InterruptedException {
    Map<Integer, ViewChange> successions = successions(cluster.inspector(), victim, before);
    List<Case> replayed = new ArrayList<>();
    List<Case> retried = new ArrayList<>();
    // A device has one operation at a time. It may send more before the process is seen to end.
    Set<Integer> interrupted = new HashSet<>();
    for (Exchange exchange : inFlight) {
      ViewChange view = successions.get(cluster.groupOf(exchange.zone()));
      if (view == null) {
        continue;
      }
      boolean orderedLater = exchange.answer().position() > view.position();
      if ((orderedLater || exchange.answer().replayed()) && interrupted.add(exchange.device())) {
        (orderedLater ? retried : replayed).add(new Case(exchange, view));
      }
    }
    return new Failover(successions.size(), replayed, retried);
  }

  private static Map<Integer, ViewChange> successions(
      Inspector inspector, String victim, Map<Integer, View> before) throws InterruptedException {
    Map<Integer, ViewChange> successions = new HashMap<>();
    for (Map.Entry<Integer, View> group : before.entrySet()) {
      if (group.getValue().sequencer().equals(victim)) {
        inspector.changesSince(group.getKey(), group.getValue()).stream()
            .filter(view -> !view.sequencer().equals(victim))
            .findFirst()
            .ifPresent(view -> successions.put(group.getKey(), view));
      }
    }
    return successions;
  }
}
