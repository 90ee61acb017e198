package io.viewq.client.engine;

import io.viewq.client.io.SleepClock;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.util.function.LongSupplier;

/**
 * Tells which answers are too old to act on. One that says that the worker holds a task may have
 * waited in the network, or for a paused device, while the task went to another. A {@link
 * GrantCheck}, or else the request's replay, then says what has been revoked.
 */
final class LateGrants {
  private static final long FRESH_MILLIS = 2_000;
  // A large answer's replay would be as long on its way.
  private static final int SLOWEST_BYTES_PER_MILLI = 64;
  // Each check allows twice the age, so that a call ends on the slowest network too.
  private static final int MAX_DOUBLINGS = 8;

  private final LongSupplier sleepClock;
  private long sleptBefore;
  private int checks;

  /** For one call, from now on. */
  LateGrants() {
    this(SleepClock.DEVICE::recentSleptMillis);
  }

  LateGrants(LongSupplier sleepClock) {
    this.sleepClock = sleepClock;
    this.sleptBefore = sleepClock.getAsLong();
  }

  /**
   * Whether the request must go again, which is then counted.
   *
   * @param awakeMillis the most monotonic time that can have passed since the reply was true
   * @param isCheckSmall whether a check would leave the payloads out
   */
  boolean needsCheck(
      Request request, Reply reply, long awakeMillis, long usualMillis, boolean isCheckSmall) {
    if (!isGrant(request, reply)) {
      return false;
    }
    long slept = sleepClock.getAsLong();
    long excessMillis =
        awakeMillis
            + Math.max(0, slept - sleptBefore)
            - ((FRESH_MILLIS + usualMillis) << Math.min(checks, MAX_DOUBLINGS));
    // A reply's size takes work to find, and is seldom needed.
    if (excessMillis <= 0
        || (!isCheckSmall && excessMillis <= reply.getSerializedSize() / SLOWEST_BYTES_PER_MILLI)) {
      return false;
    }
    sleptBefore = slept;
    checks++;
    return true;
  }

  private static boolean isGrant(Request request, Reply reply) {
    return reply.getClaims().getTasksCount() > 0
        || reply.getCompleted().getNext().getTasksCount() > 0
        || reply.getSessionOpened().getHeldCount() > 0
        || reply.getWorker().getHeldCount() > 0
        || (reply.getResolved().hasOriginal()
            && isGrant(request, reply.getResolved().getOriginal()))
        || (request.getWrite().hasExtend() && reply.hasChanged());
  }
}
