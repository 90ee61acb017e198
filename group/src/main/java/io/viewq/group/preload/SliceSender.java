package io.viewq.group.preload;

import static java.util.Comparator.comparingInt;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message.Slice;
import io.viewq.group.message.Message.SliceAck;
import io.viewq.group.message.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's large messages to their replicas, a {@link SliceWindow} at a time for each
 * peer. It never sends a slice again: a peer that misses one is given up, and later gets the whole.
 */
final class SliceSender {
  /** After a break this long, a window starts small again. */
  private static final long IDLE_MILLIS = 1_000;

  /** A slice that is not acknowledged by then is lost, unless its link is merely behind. */
  private static final long LOST_MILLIS = 500;

  /**
   * Once enough peers hold a message, it waits only for those that are at least a quarter as fast.
   * Another gets it whole, which is harmless only if that peer's own link is the thin one. So only
   * the time counts in which the others leave it all of this node's uplink.
   */
  private static final int MOST_SLOWDOWN = 4;

  /** But any peer gets this long, and so many round trips for its window to open. */
  private static final long LEAST_PATIENCE_MILLIS = 100;

  private static final int OPENING_ROUND_TRIPS = 4;

  /**
   * A request expires unless it is ordered within four seconds, plus the time that its bytes take
   * at this rate. Slices may use that time, and most of the seconds.
   */
  private static final int LEAST_BYTES_PER_MILLI = 100;

  private static final long SPARE_MILLIS = 3_500;

  /** A link's rate over a shorter time says too little. */
  private static final long TELLING_MILLIS = 1_000;

  /** A message waits for its last peer, so none should be further ahead than this. */
  private static final int LEAD_BYTES = 32 << 10;

  /** A device's large result passes an import's batches, while like sizes go in turn. */
  private static final Comparator<Copy> ORDER =
      comparingInt((Copy copy) -> Integer.numberOfLeadingZeros(copy.upload.bytes.length) / -2)
          .thenComparingLong(copy -> copy.number);

  /** One message on its way to all its peers. */
  private static final class Upload {
    final long id;
    final byte[] bytes;
    final Transport transport;
    final int needed;
    final long beganMillis;
    final Consumer<List<NodeId>> onEnd;
    final Map<NodeId, Copy> unfinished = new TreeMap<>();
    final List<NodeId> holders = new ArrayList<>();

    /** Bytes a millisecond, on the link of the last peer that was needed. */
    double neededRate;

    /** For how long, since then, the holders have been sent nothing. */
    long idleMillis;

    Upload(
        long id,
        byte[] bytes,
        Transport transport,
        int needed,
        long beganMillis,
        Consumer<List<NodeId>> onEnd) {
      this.id = id;
      this.bytes = bytes;
      this.transport = transport;
      this.needed = needed;
      this.beganMillis = beganMillis;
      this.onEnd = onEnd;
    }
  }

  /** One message on its way to one peer. */
  private static final class Copy {
    final Upload upload;
    final Peer peer;
    final long number;
    final long arrivedAtStart;
    long arrivedBefore;
    int sentBytes;

    Copy(Upload upload, Peer peer, long number) {
      this.upload = upload;
      this.peer = peer;
      this.number = number;
      arrivedAtStart = peer.arrivedBytes;
      arrivedBefore = peer.arrivedBytes;
    }

    /**
     * Whether the message would expire first, so that it had better be ordered and go whole. Past
     * its half, the rest is quicker than that.
     */
    boolean isTooLate(long nowMillis) {
      long millis = nowMillis - upload.beganMillis;
      long leftMillis = SPARE_MILLIS + upload.bytes.length / LEAST_BYTES_PER_MILLI - millis;
      long unsentBytes = (long) upload.bytes.length - sentBytes;
      return millis >= TELLING_MILLIS
          && unsentBytes > sentBytes
          && unsentBytes * millis > (peer.arrivedBytes - arrivedAtStart) * leftMillis;
    }

    /** Counts other messages' slices too, since those that went first do not make a peer slow. */
    long carriedBytes() {
      return peer.arrivedBytes - arrivedBefore;
    }
  }

  private static final class Peer {
    final NodeId node;
    final Queue<Copy> unsent = new PriorityQueue<>(ORDER);
    final SliceWindow window;
    long unsentBytes;
    long arrivedBytes;

    /** Any group's, to ask how the link is doing. */
    final Transport link;

    Peer(NodeId node, SliceWindow window, Transport link) {
      this.node = node;
      this.window = window;
      this.link = link;
    }
  }

  private final Tuning tuning;
  private final Clock clock;
  private final Map<Long, Upload> uploads = new LinkedHashMap<>();
  private final Map<NodeId, Peer> peers = new TreeMap<>();
  private long serials;

  SliceSender(Tuning tuning, Clock clock) {
    this.tuning = tuning;
    this.clock = clock;
  }

  /**
   * Begins to send a message to at least one peer.
   *
   * @param onEnd takes those that hold all of it, which may be fewer than were needed
   */
  void send(
      long id,
      byte[] message,
      Transport transport,
      List<NodeId> to,
      int needed,
      Consumer<List<NodeId>> onEnd) {
    long nowMillis = clock.monotonicMillis();
    Upload upload = new Upload(id, message, transport, needed, nowMillis, onEnd);
    uploads.put(id, upload);
    for (NodeId node : to) {
      Peer peer = peers.computeIfAbsent(node, _ -> new Peer(node, newWindow(), transport));
      Copy copy = new Copy(upload, peer, ++serials);
      upload.unfinished.put(node, copy);
      peer.unsent.add(copy);
      peer.unsentBytes += message.length;
      fill(peer, nowMillis);
    }
  }

  private SliceWindow newWindow() {
    return new SliceWindow(tuning.sliceBytes(), tuning.windowBytes(), clock.monotonicMillis());
  }

  private void fill(Peer peer, long nowMillis) {
    while (!peer.unsent.isEmpty() && peer.window.roomBytes() > 0) {
      Copy copy = peer.unsent.element();
      Upload upload = copy.upload;
      int bytes = Math.min(peer.window.roomBytes(), upload.bytes.length - copy.sentBytes);
      ByteBuffer part = ByteBuffer.wrap(upload.bytes, copy.sentBytes, bytes);
      upload.transport.send(
          peer.node, new Slice(++serials, upload.id, upload.bytes.length, copy.sentBytes, part));
      peer.window.sent(serials, bytes, nowMillis);
      copy.sentBytes += bytes;
      peer.unsentBytes -= bytes;
      if (copy.sentBytes == upload.bytes.length) {
        peer.unsent.remove();
      }
    }
  }

  void onAck(NodeId from, SliceAck ack, long lateMillis) {
    Peer peer = peers.get(from);
    if (peer == null) {
      return;
    }
    long nowMillis = clock.monotonicMillis();
    peer.arrivedBytes += peer.window.acknowledged(ack, lateMillis, isAhead(peer), nowMillis);
    Upload upload = uploads.get(ack.id());
    Copy copy = upload == null ? null : upload.unfinished.get(from);
    if (copy != null && ack.heldBytes() == 0) {
      end(copy);
    } else if (copy != null && ack.heldBytes() == copy.upload.bytes.length) {
      complete(copy, nowMillis);
    }
    fill(peer, nowMillis);
  }

  private boolean isAhead(Peer peer) {
    for (Peer other : peers.values()) {
      if (other.unsentBytes > peer.unsentBytes + LEAD_BYTES) {
        return true;
      }
    }
    return false;
  }

  private void complete(Copy copy, long nowMillis) {
    Upload upload = copy.upload;
    upload.holders.add(copy.peer.node);
    if (upload.holders.size() == upload.needed) {
      upload.neededRate =
          (double) copy.carriedBytes() / Math.max(1, nowMillis - upload.beganMillis);
      upload.unfinished.values().forEach(other -> other.arrivedBefore = other.peer.arrivedBytes);
    }
    end(copy);
  }

  private void end(Copy copy) {
    Upload upload = copy.upload;
    if (copy.sentBytes < upload.bytes.length) {
      copy.peer.unsent.remove(copy);
      copy.peer.unsentBytes -= upload.bytes.length - copy.sentBytes;
    }
    upload.unfinished.remove(copy.peer.node);
    if (upload.unfinished.isEmpty()) {
      uploads.remove(upload.id);
      upload.onEnd.accept(List.copyOf(upload.holders));
    }
  }

  /**
   * Gives up the peers that have lost slices, are far slower than the rest, or would make a message
   * expire.
   */
  void tick(long stepMillis) {
    if (peers.isEmpty()) {
      return;
    }
    long nowMillis = clock.monotonicMillis();
    for (Peer peer : List.copyOf(peers.values())) {
      long stillMillis = peer.window.stillMillis(nowMillis);
      boolean isOver =
          peer.window.isEmpty()
              ? stillMillis > IDLE_MILLIS
              : stillMillis > LOST_MILLIS && peer.link.flowTo(peer.node) != Flow.BEHIND;
      if (isOver) {
        giveUp(peer.node);
      }
    }
    for (Upload upload : uploads.values()) {
      if (upload.holders.size() >= upload.needed
          && upload.holders.stream().allMatch(this::isIdle)) {
        upload.idleMillis += stepMillis;
      }
    }
    for (Copy copy : unfinished(null)) {
      long millis =
          copy.upload.idleMillis
              - LEAST_PATIENCE_MILLIS
              - OPENING_ROUND_TRIPS * copy.peer.window.roundTripMillis();
      if (copy.isTooLate(nowMillis)
          || MOST_SLOWDOWN * copy.carriedBytes() < copy.upload.neededRate * millis) {
        end(copy);
      }
    }
  }

  private boolean isIdle(NodeId node) {
    Peer peer = peers.get(node);
    return peer == null || peer.window.isEmpty();
  }

  /** Sends the peer no more of the present messages. */
  void giveUp(NodeId node) {
    if (peers.remove(node) != null) {
      unfinished(node).forEach(this::end);
    }
  }

  /** Returns those of one peer, or with null of all. */
  private List<Copy> unfinished(@Nullable NodeId node) {
    return uploads.values().stream()
        .flatMap(upload -> upload.unfinished.values().stream())
        .filter(copy -> node == null || copy.peer.node.equals(node))
        .toList();
  }
}
