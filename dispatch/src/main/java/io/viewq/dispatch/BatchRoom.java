package io.viewq.dispatch;

/**
 * How much of the {@link BulkPace}'s room a batch takes. Where the links are slow it takes more, up
 * to all of it, so that a node has no more in flight than they carry in a second. All methods are
 * for any thread.
 */
final class BatchRoom {
  /** Whatever is ordered behind a batch waits as long, and is given up after four seconds. */
  private static final long LONGEST_FLIGHT_MILLIS = 1_000;

  private final long wholeRoom;

  /** The work that the links have shown that they carry in time. At first that is one batch. */
  private volatile long carriedWork = 1;

  BatchRoom(long wholeRoom) {
    this.wholeRoom = wholeRoom;
  }

  int roomFor(int work) {
    return (int) Math.min(wholeRoom, work * wholeRoom / carriedWork);
  }

  /** Learns how long a batch took from its multicast to its delivery. */
  synchronized void noteFlight(int work, long flightMillis) {
    long spareMillis = LONGEST_FLIGHT_MILLIS - flightMillis;
    long next =
        spareMillis < 0
            ? carriedWork * LONGEST_FLIGHT_MILLIS / flightMillis
            : carriedWork + work * spareMillis / Math.max(1, flightMillis);
    carriedWork = Math.clamp(next, 1, wholeRoom);
  }
}
