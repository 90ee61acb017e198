package io.viewq.group.preload;

import io.viewq.group.message.Message.SliceAck;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How many bytes of slices may be on their way to one peer: as many as the link carries in its
 * round trip and a short queue. Every group's messages wait behind that queue. It serves for one
 * run of slices, since the link may have changed by the next.
 *
 * <p>As in LEDBAT, the queue is measured one way, by two clocks whose offset cancels out. A round
 * trip would include the queue of a peer that is sending slices itself.
 */
final class SliceWindow {
  private static final double QUEUE_MILLIS = 20;

  /** In each round trip. A shaper lets a first burst through at once, so doubling overshoots. */
  private static final double MOST_GROWTH = 1.5;

  /** The window shrinks only over this long, since single delays say little. */
  private static final double MEMORY_MILLIS = 250;

  /** A far peer's acknowledgements come in runs, and the gaps between them say nothing. */
  private static final long LONGEST_STEP_MILLIS = 50;

  /** The first slice is so small that its round trip shows the distance alone. */
  private static final int FIRST_BYTES = 64;

  /** So many make a window, unless they would be too small. */
  private static final int SLICES = 8;

  private static final int FIRST_SLICES = 4;

  private record Sent(long serial, int bytes, long atMillis, long arrivedBefore) {}

  private final int leastBytes;
  private final int mostBytes;
  private final Queue<Sent> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long arrivedBytes;
  private long leastRoundTripMillis = Long.MAX_VALUE;
  private long roundTripMillis;
  private long leastWayMillis = Long.MAX_VALUE;
  private double sizeBytes;
  private long movedMillis;

  SliceWindow(int leastBytes, int mostBytes, long nowMillis) {
    this.leastBytes = leastBytes;
    this.mostBytes = mostBytes;
    sizeBytes = (double) FIRST_SLICES * leastBytes;
    movedMillis = nowMillis;
  }

  /** Returns the size of the next slice, or 0 if that must wait. */
  int roomBytes() {
    if (arrivedBytes + inFlightBytes == 0) {
      return FIRST_BYTES;
    }
    int sliceBytes = Math.max(leastBytes, (int) sizeBytes / SLICES);
    return inFlightBytes < sizeBytes ? sliceBytes : 0;
  }

  void sent(long serial, int bytes, long nowMillis) {
    movedMillis = isEmpty() ? nowMillis : movedMillis;
    inFlight.add(new Sent(serial, bytes, nowMillis, arrivedBytes));
    inFlightBytes += bytes;
  }

  /**
   * Takes the acknowledgement of a slice, and returns how many bytes that has freed.
   *
   * @param lateMillis by how much this node's thread has lately been late
   * @param isAhead whether another peer has much more still to get. This one then aims at half the
   *     queue, and so yields to it if the two share an uplink
   */
  long acknowledged(SliceAck ack, long lateMillis, boolean isAhead, long nowMillis) {
    long before = arrivedBytes;
    while (!isEmpty() && inFlight.element().serial() <= ack.serial()) {
      Sent slice = inFlight.remove();
      inFlightBytes -= slice.bytes();
      arrivedBytes += slice.bytes();
      roundTripMillis = Math.max(1, nowMillis - slice.atMillis());
      long wayMillis = ack.readMillis() - slice.atMillis();
      leastRoundTripMillis = Math.min(leastRoundTripMillis, roundTripMillis);
      leastWayMillis = Math.min(leastWayMillis, wayMillis);
      // The round trip bounds what the clocks' drift can add.
      long queueMillis =
          Math.clamp(
              wayMillis - leastWayMillis - ack.lateMillis() - lateMillis,
              0,
              roundTripMillis - leastRoundTripMillis);
      long carriedBytes = arrivedBytes - slice.arrivedBefore();
      // The constant evens out the shares of peers behind one uplink.
      resize(
          carriedBytes * growthAt(queueMillis, isAhead ? QUEUE_MILLIS / 2 : QUEUE_MILLIS)
              + leastBytes,
          nowMillis);
    }
    return arrivedBytes - before;
  }

  private double growthAt(long queueMillis, double targetMillis) {
    return queueMillis < targetMillis
        ? 1 + (MOST_GROWTH - 1) * (1 - queueMillis / targetMillis)
        : (roundTripMillis - queueMillis + targetMillis) / roundTripMillis;
  }

  private void resize(double fitting, long nowMillis) {
    long stepMillis = Math.min(nowMillis - movedMillis, LONGEST_STEP_MILLIS);
    double remembered = sizeBytes * (1 - stepMillis / MEMORY_MILLIS);
    // A far link starts at the same rate as a near one, or it would take seconds to fill.
    double least = leastBytes * (1 + leastRoundTripMillis / QUEUE_MILLIS);
    sizeBytes = Math.min(Math.max(least, Math.max(fitting, remembered)), mostBytes);
    movedMillis = nowMillis;
  }

  /** Returns the latest. */
  long roundTripMillis() {
    return roundTripMillis;
  }

  boolean isEmpty() {
    return inFlight.isEmpty();
  }

  /** Returns for how long it has been empty, or else has waited for an acknowledgement. */
  long stillMillis(long nowMillis) {
    return nowMillis - movedMillis;
  }
}
