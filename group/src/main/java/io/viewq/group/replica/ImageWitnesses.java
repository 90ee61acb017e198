package io.viewq.group.replica;

import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.local.Local;
import io.viewq.group.message.ReplicaReport;
import java.util.HashSet;
import java.util.Set;

/**
 * Judges the word of peers that have seen this node further on than its disk. That is no news if a
 * recovery has gone on from the image without the peer: the group's history is then the image's
 * own. Any other such word ends the replica's claim to an intact disk.
 */
final class ImageWitnesses {
  private final Local local;

  /**
   * Those that the recovered group has not seated, as far as this disk knows. All are neighbours.
   */
  private final Set<NodeId> undecided = new HashSet<>();

  ImageWitnesses(Local local) {
    this.local = local;
  }

  void onExposure(NodeId witness) {
    View last = local.log().lastView();
    boolean mayBeOfFormerHistory =
        last != null
            && last.lineup().era() > 0
            && last.roster().incarnationOf(witness).equals(Incarnation.NONE);
    if (mayBeOfFormerHistory) {
      undecided.add(witness);
    } else {
      local.state().forgetFormerAdmission();
    }
  }

  /** A witness whose log is of the recovered history has joined it after the image was taken. */
  void onReport(NodeId from, ReplicaReport report) {
    if (undecided.remove(from)
        && report.log().end().epoch().era() >= local.log().outline().end().epoch().era()) {
      local.state().forgetFormerAdmission();
    }
  }
}
