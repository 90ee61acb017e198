package io.viewq.group.preload;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.detector.LinkMeter;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message;
import io.viewq.group.message.Message.Abridged;
import io.viewq.group.message.Message.Preloaded;
import io.viewq.group.message.Message.Slice;
import io.viewq.group.message.Message.SliceAck;
import io.viewq.group.message.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a node's replicas and its links, and gives them {@link Transport#preload}. Sent
 * whole, a megabyte would hold up a thin link, and its group's log, for seconds. So it goes ahead
 * in slices, and the messages that then order it only name it. Logs and disks see no difference.
 *
 * <p>One thread makes all calls, unless they say otherwise. See journal/decisions/slices.md.
 */
public final class Preloads {
  /** The first level whose programs know these messages. */
  public static final int LEVEL = 3;

  /** A peer counts as sending slices for this long after one, which bridges a load's gaps. */
  private static final long SENDING_MILLIS = 250;

  private final NodeId self;
  private final Tuning tuning;
  private final Clock clock;
  private final IntFunction<Transport> links;
  private final Predicate<NodeId> takesSlices;
  private final SliceSender sender;
  private final PreloadedMessages held;
  private final Map<NodeId, Long> lastSliceMillis = new ConcurrentHashMap<>();
  private long lastId;
  private long tickDueMillis;
  private long tickLateMillis;

  /**
   * Takes each group's way to its peers.
   *
   * @param process drawn at random, so that no two processes give out the same ids
   * @param takesSlices whether there is a link to that peer, and both ends know the {@link #LEVEL}
   * @param memoryBytes for the messages that have yet to be ordered
   */
  public Preloads(
      NodeId self,
      long process,
      Tuning tuning,
      Clock clock,
      IntFunction<Transport> links,
      Predicate<NodeId> takesSlices,
      long memoryBytes) {
    this.self = self;
    this.tuning = tuning;
    this.clock = clock;
    this.links = links;
    this.takesSlices = takesSlices;
    lastId = process;
    tickDueMillis = clock.monotonicMillis();
    sender = new SliceSender(tuning, clock);
    held = new PreloadedMessages(clock, memoryBytes);
  }

  /** Returns the transport to give a replica. */
  public Transport transport(int group) {
    Transport link = links.apply(group);
    return new Transport() {
      @Override
      public void send(NodeId to, Message message) {
        link.send(to, held.abridge(group, to, message));
      }

      @Override
      public boolean hasRoom(NodeId to) {
        return link.hasRoom(to);
      }

      @Override
      public Flow flowTo(NodeId peer) {
        return link.flowTo(peer);
      }

      @Override
      public CompletableFuture<Void> preload(byte[] message, List<NodeId> peers, int needed) {
        return begin(group, link, message, peers.stream().filter(takesSlices).toList(), needed);
      }
    };
  }

  private CompletableFuture<Void> begin(
      int group, Transport link, byte[] message, List<NodeId> peers, int needed) {
    if (peers.isEmpty() || message.length <= tuning.sliceBytes()) {
      return CompletableFuture.completedFuture(null);
    }
    long id = ++lastId;
    CompletableFuture<Void> ended = new CompletableFuture<>();
    sender.send(
        id,
        message,
        link,
        peers,
        needed,
        holders -> {
          held.addOwn(id, group, message);
          held.setOtherHolders(id, holders);
          // Any of them may be the sequencer by the time that the message is ordered.
          for (NodeId holder : holders) {
            List<NodeId> others = new ArrayList<>(holders);
            others.set(others.indexOf(holder), self);
            link.send(holder, new Preloaded(id, others));
          }
          ended.complete(null);
        });
    return ended;
  }

  /** Takes any message from a link, and returns what the group's replica is to get, if anything. */
  public @Nullable Message receive(NodeId from, int group, Message message) {
    if (!(message instanceof Message.Preloading preloading)) {
      return message;
    }
    switch (preloading) {
      case Abridged abridged -> {
        return held.restore(abridged);
      }
      case Slice slice -> {
        if (slice.totalBytes() > LinkMeter.BULKY_BYTES) {
          lastSliceMillis.put(from, clock.monotonicMillis());
        }
        int heldBytes = held.add(group, slice);
        links
            .apply(group)
            .send(
                from,
                new SliceAck(
                    slice.serial(), slice.id(), heldBytes, clock.monotonicMillis(), lateMillis()));
      }
      case SliceAck ack -> sender.onAck(from, ack, lateMillis());
      case Preloaded(long id, List<NodeId> others) -> held.setOtherHolders(id, others);
    }
    return null;
  }

  /** Whether slices from the peer make a short queue in its links. For any thread. */
  public boolean isSendingSlices(NodeId peer) {
    Long millis = lastSliceMillis.get(peer);
    return millis != null && clock.monotonicMillis() - millis < SENDING_MILLIS;
  }

  /** Says that what was sent to the peer may be lost, and that it may be another process now. */
  public void linkChanged(NodeId peer) {
    sender.giveUp(peer);
    held.forgetHolder(peer);
    lastSliceMillis.remove(peer);
  }

  /** A busy thread must not be taken for a thin link. */
  private long lateMillis() {
    return Math.max(tickLateMillis, clock.monotonicMillis() - tickDueMillis);
  }

  /** Takes the longest time to the next tick, if the thread is not busy. */
  public void tick(long periodMillis) {
    long nowMillis = clock.monotonicMillis();
    tickLateMillis = Math.max(0, nowMillis - tickDueMillis);
    tickDueMillis = nowMillis + periodMillis;
    sender.tick(periodMillis);
    held.expire();
  }
}
