package io.viewq.dispatch;

/**
 * Tells a standing queue from a burst, as CoDel does: by whether even the quickest message has been
 * slow for a while. Size alone cannot tell, since what a replica gets through in a second varies a
 * hundredfold with the requests and the machine. A view change delays messages too, but they are
 * then delivered all at once, so it does not count.
 */
final class Congestion {
  private static final long SLOW_MILLIS = 200;
  private static final long HOPELESS_MILLIS = 2_000;
  private static final long LASTING_MILLIS = 500;

  private boolean slow;
  private long slowSinceMillis;
  private boolean lasting;

  /** Notes the delivery of a message that was multicast at that time. */
  void delivered(long sentMillis, long nowMillis) {
    if (!slow) {
      slowSinceMillis = nowMillis;
    }
    slow = nowMillis - sentMillis > SLOW_MILLIS;
    lasting = slow && nowMillis - slowSinceMillis >= LASTING_MILLIS;
  }

  /**
   * Whether a new request would only lengthen the queue, given the oldest message's time in flight.
   * Enqueues are refused much sooner, so that a bulk load cannot get claims and completions
   * refused.
   */
  boolean refuses(boolean isEnqueue, long oldestAgeMillis) {
    return lasting && oldestAgeMillis > (isEnqueue ? SLOW_MILLIS : HOPELESS_MILLIS);
  }
}
