package io.viewq.server.host;

import io.viewq.group.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has enqueues refused before disks fill, so that there is room left to finish tasks. */
final class DiskGuard {
  private static final Logger LOG = LoggerFactory.getLogger(DiskGuard.class);

  static final int PERIOD_MILLIS = 200;

  private final Surroundings node;
  private final Suspicions suspicions;
  private final List<HostedGroup> groups;
  private final Set<HostedGroup> refusing = new HashSet<>();

  DiskGuard(Surroundings node, Suspicions suspicions, List<HostedGroup> groups) {
    this.node = node;
    this.suspicions = suspicions;
    this.groups = groups;
  }

  /** Whether the group, with the replicas that it can reach, needs a disk that is low. */
  static boolean isMajorityThreatened(
      List<NodeId> roster, Predicate<NodeId> isSuspected, Predicate<NodeId> isLow) {
    int roomy = 0;
    int low = 0;
    for (NodeId replica : roster) {
      if (isLow.test(replica)) {
        low++;
      } else if (!isSuspected.test(replica)) {
        roomy++;
      }
    }
    return low > 0 && roomy <= roster.size() / 2;
  }

  /** For the ordering thread. */
  void check() {
    boolean isOwnLow = node.storage().isDiskLow();
    refusing.retainAll(groups);
    int refusedBefore = refusing.size();
    for (HostedGroup group : groups) {
      boolean refuse =
          isOwnLow
              || isMajorityThreatened(
                  group.replica().roster(), suspicions::isSuspected, suspicions::isDiskLow);
      if (refuse ? refusing.add(group) : refusing.remove(group)) {
        group.execute(dispatcher -> dispatcher.setDiskLow(refuse));
      }
    }
    if (refusing.size() > refusedBefore) {
      LOG.warn(
          "refusing enqueues in {} groups: {} short of disk space",
          refusing.size(),
          isOwnLow ? "this node is" : "other replicas are");
    } else if (refusing.isEmpty() && refusedBefore > 0) {
      LOG.info("taking enqueues again: there is disk space");
    }
  }
}
