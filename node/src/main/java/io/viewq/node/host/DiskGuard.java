package io.viewq.node.host;

import static java.util.stream.Collectors.toSet;

import io.viewq.group.NodeId;
import io.viewq.rows.DiskRoom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells each group how short of space the disks are that it needs: this node's, and those of a
 * majority. Enqueues are refused first, so that there is room left to finish tasks.
 */
final class DiskGuard {
  private static final Logger LOG = LoggerFactory.getLogger(DiskGuard.class);

  static final int PERIOD_MILLIS = 30;

  private final HostContext node;
  private final NodeSuspicions suspicions;
  private final List<HostedGroup> groups;
  private final Set<HostedGroup> refusing = new HashSet<>();
  private final Map<HostedGroup, Integer> shortages = new HashMap<>();

  private boolean isAnyShort;

  DiskGuard(HostContext node, NodeSuspicions suspicions, List<HostedGroup> groups) {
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

  /**
   * Returns the greatest shortage that the group, with the replicas that it can reach, must meet.
   */
  static int shortageOfMajority(
      List<NodeId> roster, Predicate<NodeId> isSuspected, ToIntFunction<NodeId> shortageOf) {
    int worst = 0;
    for (NodeId replica : roster) {
      int shortage = shortageOf.applyAsInt(replica);
      if (shortage > worst
          && isMajorityThreatened(
              roster, isSuspected, it -> shortageOf.applyAsInt(it) >= shortage)) {
        worst = shortage;
      }
    }
    return worst;
  }

  /**
   * Whether no reprieve is worth its price. A replica on a low disk may take no entries for hours,
   * and the majority is to go on without it. But one with room that is catching up needs the time,
   * above all if it is to take the other's place.
   */
  static boolean isHeldUpOnlyByALowDisk(
      List<NodeId> nodes,
      List<NodeId> members,
      Predicate<NodeId> isSuspected,
      Predicate<NodeId> isLow) {
    return nodes.stream().anyMatch(isLow)
        && nodes.stream().allMatch(isLow.or(isSuspected).or(members::contains));
  }

  /** For the ordering thread. */
  void check() {
    boolean isOwnLow = node.storage().isDiskLow();
    boolean wasAnyShort = isAnyShort;
    isAnyShort = isOwnLow || suspicions.hasAnyReported(it -> it.diskLow() || it.diskShortage() > 0);
    if (!isAnyShort
        && !wasAnyShort
        && shortages.size() == groups.size()
        && shortages.keySet().containsAll(groups)) {
      return; // Every group has been told that all is well.
    }
    if (shortages.size() > groups.size()) {
      shortages.keySet().retainAll(groups);
    }
    refusing.retainAll(groups);
    int refusedBefore = refusing.size();
    node.log().forgoReprieveIn(groupsHeldUpOnlyByALowDisk());
    for (HostedGroup group : groups) {
      List<NodeId> roster = group.replica().roster();
      boolean refuse =
          isOwnLow || isMajorityThreatened(roster, suspicions::isSuspected, suspicions::isDiskLow);
      if (refuse ? refusing.add(group) : refusing.remove(group)) {
        group.execute(dispatcher -> dispatcher.setDiskLow(refuse));
      }
      int shortage = shortageOfMajority(roster, suspicions::isSuspected, suspicions::diskShortage);
      if (!Integer.valueOf(shortage).equals(shortages.put(group, shortage))) {
        DiskRoom room = node.storage().space().roomOf(group.number(), shortage);
        group.execute(dispatcher -> dispatcher.setDiskRoom(room));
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

  private Set<Integer> groupsHeldUpOnlyByALowDisk() {
    return groups.stream()
        .filter(
            group ->
                isHeldUpOnlyByALowDisk(
                    group.replica().nodes(),
                    group.views().members().orElseGet(group.replica()::roster),
                    suspicions::isSuspected,
                    suspicions::isDiskLow))
        .map(HostedGroup::number)
        .collect(toSet());
  }
}
