package io.viewq.server.host;

import static java.util.Comparator.reverseOrder;

import io.viewq.group.NodeId;
import io.viewq.storage.NodeDisk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a node whose disk cannot hold what the other replicas' disks can. Its groups go on without
 * it, so nothing slows them for its sake. If it filled up, it could never again store the entries
 * that delete its tasks, nor a newer state beside the old.
 *
 * <p>So it stops its log and its deliveries while it still has room to work in. If compaction does
 * not then make space, it gives up its largest replica, and later copies that group anew as an
 * empty disk would. All methods are for the ordering thread.
 */
final class OverflowGuard {
  private static final Logger LOG = LoggerFactory.getLogger(OverflowGuard.class);

  static final int PERIOD_MILLIS = 10;

  /** The log stops when this node has about a third of the others' share of the reserve left. */
  private static final int SHORTAGE_LEAD = 3;

  /** How long compaction is given, before a replica is given up and after. */
  private static final int PATIENCE_MILLIS = 10_000;

  /**
   * A claim of some 64 bytes may store 256 KiB, and what has been delivered cannot be held back. So
   * a replica that is catching up is given only as much at a time as could fill half of the room.
   */
  private static final int ROOM_PER_DELIVERED_BYTE = 8 << 10;

  /** A replica of less than this part of the largest frees too little to be worth losing. */
  private static final int WORTHWHILE_SHARE = 8;

  private final Surroundings node;
  private final NodeDisk storage;
  private final Suspicions suspicions;
  private final List<HostedGroup> groups;
  private boolean paused;
  private long patienceEndMillis;

  OverflowGuard(Surroundings node, Suspicions suspicions, List<HostedGroup> groups) {
    this.node = node;
    this.storage = node.storage();
    this.suspicions = suspicions;
    this.groups = groups;
  }

  void check() {
    long nowMillis = node.clock().monotonicMillis();
    if (paused != isOverflowing()) {
      paused = !paused;
      patienceEndMillis = nowMillis + PATIENCE_MILLIS;
      node.log().setPaused(paused);
      LOG.warn(
          paused
              ? "this node's disk is nearly full and the others' are not, so its log takes no more"
              : "the log takes entries again");
    }
    if (paused && nowMillis >= patienceEndMillis) {
      patienceEndMillis = nowMillis + PATIENCE_MILLIS;
      giveUpALargeReplica();
    }
    long deliveryBytes = paused ? 0 : deliveryBytes();
    for (HostedGroup group : groups) {
      group.limitDeliveries(deliveryBytes);
      if (storage.isStateInTheWay(group.number())) {
        giveUp(group, "the disk has no room for a current copy beside it");
      }
    }
  }

  /** The largest may be one that its group cannot spare just now. */
  private void giveUpALargeReplica() {
    Map<HostedGroup, Long> sizes = new LinkedHashMap<>();
    groups.forEach(group -> sizes.put(group, storage.storedBytes(group.number())));
    long leastBytes = sizes.values().stream().reduce(0L, Math::max) / WORTHWHILE_SHARE;
    for (Map.Entry<HostedGroup, Long> size :
        sizes.entrySet().stream().sorted(Map.Entry.comparingByValue(reverseOrder())).toList()) {
      if (size.getValue() < leastBytes || giveUp(size.getKey(), "the disk cannot hold it")) {
        return;
      }
    }
  }

  /** On a low disk the groups divide it. One entry at a time is always allowed. */
  private long deliveryBytes() {
    long bytes = storage.space().roomBytes() / ROOM_PER_DELIVERED_BYTE;
    return Math.max(1, storage.isDiskLow() ? bytes / Math.max(1, groups.size()) : bytes);
  }

  private boolean isOverflowing() {
    int shortage = storage.space().shortage();
    int lead = paused ? SHORTAGE_LEAD - 1 : SHORTAGE_LEAD; // So that it does not flicker.
    return shortage >= lead
        && storage.space().isStoreLarge()
        && groups.stream().allMatch(group -> othersSuffice(group, shortage - lead));
  }

  private boolean othersSuffice(HostedGroup group, int mostShortage) {
    List<NodeId> roster = group.replica().roster();
    return roster.stream()
            .filter(other -> !other.equals(node.self()) && !suspicions.isSuspected(other))
            .filter(other -> suspicions.diskShortage(other) <= mostShortage)
            .count()
        > roster.size() / 2;
  }

  /** Returns whether the group could spare it. */
  private boolean giveUp(HostedGroup group, String why) {
    boolean withdrew =
        othersSuffice(group, Integer.MAX_VALUE) && group.replica().touch().withdraw();
    if (withdrew) {
      LOG.warn(
          "giving up the outdated replica of group {}, as {}; it is copied again when it fits",
          group.number(),
          why);
    }
    return withdrew;
  }
}
