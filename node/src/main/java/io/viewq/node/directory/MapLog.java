package io.viewq.node.directory;

import io.viewq.cluster.topology.Adoption;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what a new version of the map means for this node. */
final class MapLog {
  private static final Logger LOG = LoggerFactory.getLogger(MapLog.class);

  private MapLog() {}

  static void standingChanged(MapStanding standing, Adoption adoption) {
    switch (standing) {
      case FOLLOWS -> LOG.info("this node goes by the directory's map again");
      case AWAITS_ADOPTION -> {} // The reminder is logged as it is sent.
      case FENCED ->
          LOG.error(
              "this node is fenced, and answers no client, since the directory was recovered without it and lacks {}. Its data is kept. 'viewq status' says what to do",
              adoption.unknown().isEmpty() ? "this node" : adoption.unknown().describe());
    }
  }

  static void changed(NodeId self, Topology before, Topology after) {
    Optional<Member.State> state = after.find(self).map(Member::state);
    if (!state.equals(before.find(self).map(Member::state))) {
      state.ifPresentOrElse(
          now -> LOG.info("this node is {}", now.name().toLowerCase(Locale.ROOT)),
          () ->
              LOG.warn(
                  "this node has been removed from the cluster. {}", Member.ADVICE_IF_REMOVED));
    }
    if (!after.revoked().equals(before.revoked())) {
      LOG.info("{} tokens are revoked", after.revoked().size());
    }
    if (after.level() != before.level()) {
      LOG.info("the cluster is at level {}", after.level());
    }
    if (after.isSettled() != before.isSettled()) {
      LOG.info(
          "version {} of the cluster's map leaves {} replicas to move",
          after.version(),
          after.movesLeft());
    }
  }
}
