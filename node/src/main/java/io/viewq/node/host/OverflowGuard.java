package io.viewq.node.host;

import static java.util.Comparator.reverseOrder;

import io.viewq.group.NodeId;
import io.viewq.storage.NodeDisk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a node whose disk cannot hold what the other replicas' disks can. Its groups go on without
 * it, so nothing slows them for its sake. If it filled up, it could never again store the entries
 * that delete its tasks, nor a newer state beside the old.
 *
 * <p>So it pauses, taking no entries and delivering none, while it still has room to work in. If
 * compaction does not then make space, it gives up its largest replicas, and copies those groups
 * anew when the disk has room for them. All methods are for the ordering thread.
 */
final class OverflowGuard {
  private static final Logger LOG = LoggerFactory.getLogger(OverflowGuard.class);

  static final int PERIOD_MILLIS = 10;

  /** How often it goes through the groups while the disk has so much room that it limits none. */
  private static final int AMPLE_PERIOD_MILLIS = 200;

  /** The node pauses when it has about a third of the others' share of the reserve left. */
  private static final int PAUSING_LEAD = 3;

  /**
   * It goes on only when it has about as much as they, since all its groups then have a backlog.
   */
  private static final int LASTING_LEAD = 1;

  /** How long compaction is given, before replicas are given up and after. */
  private static final int PATIENCE_MILLIS = 10_000;

  /** Copies may use the top of the reserve once most of that has been free for this long. */
  private static final int CALM_MILLIS = 60_000;

  /** It is given longer to free large replicas, at this slow pace. */
  private static final long FREED_BYTES_PER_MILLI = 10_000;

  /**
   * A claim of some 64 bytes may store 256 KiB, and what has been delivered cannot be held back. So
   * a replica that is catching up is given only as much at a time as could fill half of the room.
   */
  private static final int ROOM_PER_DELIVERED_BYTE = 8 << 10;

  /** Beside one that cannot be spared, a replica of less than this part is not worth losing. */
  private static final int WORTHWHILE_SHARE = 8;

  private final HostContext node;
  private final NodeDisk storage;
  private final OrderingThread ordering;
  private final NodeSuspicions suspicions;
  private final List<HostedGroup> groups;
  private int lastGivenUp;
  private long patienceEndMillis;
  private long steeredMillis;
  private long calmFromMillis = Long.MIN_VALUE;
  private boolean isAmple;

  OverflowGuard(HostContext node, OrderingThread ordering, List<HostedGroup> groups) {
    this.node = node;
    this.storage = node.storage();
    this.ordering = ordering;
    this.suspicions = ordering.suspicions();
    this.groups = groups;
  }

  void check() {
    long nowMillis = node.clock().monotonicMillis();
    boolean paused = isOverflowing();
    if (paused != ordering.isRefusingEntries()) {
      // A pause that follows another so soon shows that too little was given up in that one.
      lastGivenUp = paused && nowMillis >= patienceEndMillis ? 0 : lastGivenUp;
      patienceEndMillis = nowMillis + PATIENCE_MILLIS;
      ordering.setRefusingEntries(paused);
      LOG.warn(
          paused
              ? "this node's disk is nearly full and the others' are not, so its log takes no more"
              : "the log takes entries again");
    }
    if (paused && nowMillis >= patienceEndMillis) {
      long awaitedBytes = Math.min(giveUpEnough(), storage.space().lackingBytes());
      patienceEndMillis = nowMillis + PATIENCE_MILLIS + awaitedBytes / FREED_BYTES_PER_MILLI;
    }
    if (storage.space().shortage() > 0) {
      calmFromMillis = nowMillis + CALM_MILLIS;
    }
    long deliveryBytes = paused ? 0 : deliveryBytes();
    boolean wasAmple = isAmple;
    isAmple = !storage.isDiskLow() && deliveryBytes >= node.tuning().replicas().windowBytes();
    if (isAmple && wasAmple && nowMillis < steeredMillis + AMPLE_PERIOD_MILLIS) {
      return;
    }
    steeredMillis = nowMillis;
    boolean isCalm = nowMillis >= calmFromMillis;
    boolean isFilledByStore =
        storage.space().isNearItsReserve() && storage.space().isStoreLarge() && !isCalm;
    for (HostedGroup group : groups) {
      group.limitDeliveries(deliveryBytes);
      // Where the others' disks are low too, a replica is worth more than the reserve.
      group
          .replica()
          .peek()
          .postponeCopy(
              paused
                  || (isFilledByStore
                      && othersSuffice(group, other -> !suspicions.isDiskLow(other))));
      if (storage.isStateInTheWay(group.number())) {
        giveUp(group, "the disk has no room for a current copy beside it");
      }
    }
  }

  /**
   * Gives up the largest replicas that their groups can spare, until the disk will not be low.
   * Fewer would let the others' backlog fill it again at once. The sizes are rough where payloads
   * are large, so each further step of a pause takes at least twice as many as the last.
   *
   * @return their size
   */
  private long giveUpEnough() {
    Map<HostedGroup, Long> sizes = new LinkedHashMap<>();
    groups.stream()
        .filter(group -> group.replica().peek().logEnd().isPresent())
        .forEach(group -> sizes.put(group, storage.storedBytes(group.number())));
    long lackingBytes = storage.space().lackingBytes();
    long worthwhileBytes = 0;
    long freedBytes = 0;
    int count = 0;
    for (Map.Entry<HostedGroup, Long> size :
        sizes.entrySet().stream().sorted(Map.Entry.comparingByValue(reverseOrder())).toList()) {
      boolean isEnough = freedBytes >= lackingBytes && count >= 2 * lastGivenUp;
      if (isEnough || size.getValue() < worthwhileBytes) {
        break;
      }
      if (giveUp(size.getKey(), "the disk cannot hold it")) {
        freedBytes += size.getValue();
        count++;
      } else {
        worthwhileBytes = Math.max(worthwhileBytes, size.getValue() / WORTHWHILE_SHARE);
      }
    }
    lastGivenUp = count;
    return freedBytes;
  }

  /** On a low disk the groups divide it. One entry at a time is always allowed. */
  private long deliveryBytes() {
    long bytes = storage.space().roomBytes() / ROOM_PER_DELIVERED_BYTE;
    return Math.max(1, storage.isDiskLow() ? bytes / Math.max(1, groups.size()) : bytes);
  }

  private boolean isOverflowing() {
    int shortage = storage.space().shortage();
    int lead = ordering.isRefusingEntries() ? LASTING_LEAD : PAUSING_LEAD;
    return shortage >= lead
        && storage.space().isStoreLarge()
        && groups.stream()
            .allMatch(
                group ->
                    othersSuffice(
                        group, other -> suspicions.diskShortage(other) <= shortage - lead));
  }

  private boolean othersSuffice(HostedGroup group, Predicate<NodeId> hasRoom) {
    List<NodeId> roster = group.replica().roster();
    return roster.stream()
            .filter(other -> !other.equals(node.self()) && !suspicions.isSuspected(other))
            .filter(hasRoom)
            .count()
        > roster.size() / 2;
  }

  /** Returns whether the group could spare it. */
  private boolean giveUp(HostedGroup group, String why) {
    boolean withdrew = othersSuffice(group, _ -> true) && group.replica().touch().withdraw();
    if (withdrew) {
      LOG.warn(
          "giving up the outdated replica of group {}, as {}; it is copied again when it fits",
          group.number(),
          why);
    }
    return withdrew;
  }
}
