package io.viewq.service;

/**
 * Keeps what a replica has in flight to what lands well before its deadline. A message that lands
 * later does nothing, and its retry takes the same way, so a longer queue would feed itself.
 *
 * <p>The {@link Window} aims at a far shorter queue, but has floors, since delay need not come from
 * a queue. This limit is above them all. It goes by the pace that each landing shows: what was in
 * flight as the message left has landed in the time that it took. So an outage lowers it for one
 * round trip only.
 *
 * <p>Slow disks delay every message, however few are sent, and a lower limit would only starve the
 * callers. So where even a message with little ahead of it is slow, all may take nearly as long as
 * their deadlines allow.
 */
final class FlightLimit {
  /** A message that takes half of a call's time is late. */
  static final long LATE_MILLIS = 2_000;

  /** If a sync takes this long, a message that waits for two can be late without any queue. */
  private static final long SLOW_PATH_MILLIS = 750;

  private static final long LATE_ON_A_SLOW_PATH_MILLIS = 3_250;

  /** So much in flight makes no queue on any link that can serve. */
  private static final int SLIGHT_WEIGHT = 4 << 10;

  /** The limit is what lands in this time, if that is known. */
  private static final long AIM_MILLIS = 500;

  /** A pace above the resting limit is trusted for this long, as the links may have narrowed. */
  private static final long MEMORY_MILLIS = 5_000;

  private static final int LEAST_WEIGHT = 1 << 10;

  /** Not only links are slow: a few bytes can ask for much work. */
  private static final int WEIGHT_PER_WORK = 32;

  private final long restingWeight;
  private long limit;
  private long trustedUntilMillis;
  private long inFlight;
  private int messages;
  private long lastExpiryMillis;

  /** The quickest delay since the last message that had little ahead of it. */
  private long unqueuedMillis;

  /** Takes the limit for as long as no landing has shown a pace. */
  FlightLimit(long restingWeight) {
    this.restingWeight = restingWeight;
    this.limit = restingWeight;
  }

  /** Returns about its size in bytes. */
  static int weightOf(Call call) {
    return call.size() + WEIGHT_PER_WORK * call.work();
  }

  /**
   * The last message may overshoot, and one large message never stops the next. One may also go
   * when all have expired, since only its landing can show that they were lost.
   *
   * @param aboutToLeave the weight of the calls that have been let through, and are not yet sent
   */
  boolean hasRoom(long aboutToLeave, long nowMillis) {
    return inFlight + aboutToLeave < limit
        || (aboutToLeave == 0 && (messages < 2 || nowMillis >= lastExpiryMillis));
  }

  /** Returns the weight in flight, with this message's. */
  long take(int weight, long expiryMillis, long nowMillis) {
    if (messages++ == 0) {
      forgetOldPace(nowMillis);
    }
    lastExpiryMillis = expiryMillis;
    inFlight += weight;
    return inFlight;
  }

  void giveBack(int weight) {
    messages--;
    inFlight -= weight;
  }

  /** Learns from a message that has been delivered, and from what {@link #take} said of it. */
  void observe(int weight, long sentBehind, long delayMillis, long nowMillis) {
    forgetOldPace(nowMillis);
    long fits = sentBehind * AIM_MILLIS / Math.max(1, delayMillis);
    unqueuedMillis =
        sentBehind - weight < SLIGHT_WEIGHT ? delayMillis : Math.min(unqueuedMillis, delayMillis);
    boolean isPathSlow = unqueuedMillis > SLOW_PATH_MILLIS;
    if (delayMillis > (isPathSlow ? LATE_ON_A_SLOW_PATH_MILLIS : LATE_MILLIS)) {
      limit = Math.clamp(fits, LEAST_WEIGHT, limit);
    } else if (fits >= limit || 2 * sentBehind >= limit) {
      // Behind a slow disk, more in flight lands just as soon. Only trying shows that.
      // Where round trips take seconds, a quarter more in each would take a minute to recover.
      boolean mayDouble = isPathSlow && limit < restingWeight / 2;
      limit = Math.max(fits, limit + (mayDouble ? weight : weight / 4));
      trustedUntilMillis = nowMillis + MEMORY_MILLIS;
    }
  }

  private void forgetOldPace(long nowMillis) {
    if (nowMillis >= trustedUntilMillis) {
      limit = Math.min(limit, restingWeight);
    }
  }
}
