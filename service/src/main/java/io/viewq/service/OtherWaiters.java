package io.viewq.service;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import io.viewq.protocol.Limits;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The claims that are parked on other replicas, as far as the log shows them: a probe that finds
 * nothing parks again where it came from. Without this, the replica that hears of a task first
 * would always get it. Like the {@link Waiters}, it only steers calls, so it may be wrong or
 * forget, and it takes in nothing while the node's room for such claims is full. See
 * journal/decisions/waiting-at-any-node.md.
 */
final class OtherWaiters {
  /** Further claims compete by their speed, until older ones have made room. */
  private static final int MOST_CLAIMS = 4_096;

  private static final int MOST_SHARED_QUEUES = 1_024;

  /** The heap that a claim takes here, and each of its queues, besides their names. */
  private static final int ENTRY_BYTES = 256;

  /** A queue counts as shared for this long after a probe, which should outlast a device's task. */
  private static final long SHARED_MILLIS = 300_000;

  /**
   * A claim's place among all that wait, on which the replicas agree.
   *
   * @param askedMillis as in its last {@link io.viewq.state.RequestTiming}
   */
  record Place(long askedMillis, OperationKey id) {
    static final Comparator<Place> ORDER =
        comparingLong(Place::askedMillis)
            .thenComparingLong(place -> place.id().session())
            .thenComparingLong(place -> place.id().seq());
  }

  /** One claim, which may take that many tasks. */
  record Claim(Place place, List<QueueName> queues, int appetite, long heardMillis) {
    String zone() {
      return queues.getFirst().zone();
    }

    int heapBytes() {
      int bytes = ENTRY_BYTES;
      for (QueueName queue : queues) {
        bytes += heapBytesOf(queue);
      }
      return bytes;
    }
  }

  /** In the order in which they were heard of. */
  private final SequencedMap<OperationKey, Claim> byOperation = new LinkedHashMap<>();

  private final Map<QueueName, NavigableSet<Claim>> byQueue = new ShrinkingMap<>();

  /** When another replica last probed each, oldest first. */
  private final SequencedMap<QueueName, Long> probedMillis = new LinkedHashMap<>();

  private final WaitingClaimLimit room;
  private final Consumer<QueueName> onLeft;

  /**
   * Makes the table of one replica.
   *
   * @param room what all of the node's replicas share
   * @param onLeft hears that a claim has stopped waiting for a queue
   */
  OtherWaiters(WaitingClaimLimit room, Consumer<QueueName> onLeft) {
    this.room = room;
    this.onLeft = onLeft;
  }

  boolean isEmpty() {
    return byOperation.isEmpty();
  }

  void noteProbe(QueueName queue, long nowMillis) {
    if (probedMillis.containsKey(queue) || room.tryToTake(queue.zone(), heapBytesOf(queue))) {
      probedMillis.putLast(queue, nowMillis);
    }
    if (probedMillis.size() > MOST_SHARED_QUEUES) {
      forgetOldestProbe();
    }
  }

  void add(Claim claim) {
    unlist(byOperation.remove(claim.place().id()));
    if (byOperation.size() < MOST_CLAIMS && room.tryToTake(claim.zone(), claim.heapBytes())) {
      byOperation.put(claim.place().id(), claim);
      for (QueueName queue : claim.queues()) {
        byQueue
            .computeIfAbsent(queue, _ -> new TreeSet<>(comparing(Claim::place, Place.ORDER)))
            .add(claim);
      }
    }
  }

  void remove(OperationKey id) {
    Claim claim = byOperation.remove(id);
    if (claim != null) {
      unlist(claim);
      claim.queues().forEach(onLeft);
    }
  }

  /** Whether claims on any of these queues have lately come to another replica. */
  boolean sharesAny(String zone, List<String> queues) {
    for (int i = 0; i < queues.size() && !probedMillis.isEmpty(); i++) {
      if (probedMillis.containsKey(new QueueName(zone, queues.get(i)))) {
        return true;
      }
    }
    return false;
  }

  /** Returns those that wait for a queue, the longest first. */
  Iterator<Claim> waitingFor(QueueName queue) {
    NavigableSet<Claim> claims = byQueue.get(queue);
    return claims == null ? Collections.emptyIterator() : claims.iterator();
  }

  void forgetAllOf(QueueName queue) {
    while (byQueue.containsKey(queue)) {
      remove(byQueue.get(queue).getFirst().place().id());
    }
  }

  void forgetAll() {
    while (!isEmpty()) {
      remove(byOperation.firstEntry().getKey());
    }
  }

  /** The log does not show that a claim's caller has left. */
  void expire(long nowMillis) {
    while (!isEmpty()
        && nowMillis - byOperation.firstEntry().getValue().heardMillis() > Limits.WAIT_MILLIS) {
      remove(byOperation.firstEntry().getKey());
    }
    while (!probedMillis.isEmpty()
        && nowMillis - probedMillis.firstEntry().getValue() > SHARED_MILLIS) {
      forgetOldestProbe();
    }
  }

  /** Gives all its room back to the node. */
  void close() {
    forgetAll();
    while (!probedMillis.isEmpty()) {
      forgetOldestProbe();
    }
  }

  private void forgetOldestProbe() {
    QueueName queue = probedMillis.pollFirstEntry().getKey();
    room.giveBack(queue.zone(), heapBytesOf(queue));
  }

  private static int heapBytesOf(QueueName queue) {
    return ENTRY_BYTES + Character.BYTES * (queue.zone().length() + queue.queue().length());
  }

  private void unlist(@Nullable Claim claim) {
    if (claim != null) {
      room.giveBack(claim.zone(), claim.heapBytes());
      for (QueueName queue : claim.queues()) {
        byQueue.computeIfPresent(
            queue, (_, claims) -> claims.remove(claim) && claims.isEmpty() ? null : claims);
      }
    }
  }
}
