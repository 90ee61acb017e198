package io.viewq.client.engine;

import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;

/**
 * Tells which answers are too old to act on. One that says that the worker holds a task may have
 * waited in the network, or for a paused process, while the task went to another. The request is
 * then sent again, and the replay says what has been revoked.
 */
final class LateGrants {
  private static final long FRESH_MILLIS = 2_000;
  // A large answer's replay would be as long on its way.
  private static final int SLOWEST_BYTES_PER_MILLI = 64;
  // Each check of one call allows twice the age, so that it ends on the slowest network too.
  private static final int MAX_DOUBLINGS = 8;

  private LateGrants() {}

  /** Takes the most time that can have passed since the node wrote the reply. */
  static boolean needsCheck(Exchange exchange, Reply reply, long ageMillis, long usualMillis) {
    long allowedMillis = (FRESH_MILLIS + usualMillis) << Math.min(exchange.checks, MAX_DOUBLINGS);
    return ageMillis > allowedMillis
        && isGrant(exchange.request(), reply)
        && ageMillis > allowedMillis + reply.getSerializedSize() / SLOWEST_BYTES_PER_MILLI;
  }

  private static boolean isGrant(Request request, Reply reply) {
    return reply.getClaims().getTasksCount() > 0
        || reply.getCompleted().getNext().getTasksCount() > 0
        || reply.getSessionOpened().getHeldCount() > 0
        || (request.getWrite().hasExtend() && reply.hasChanged());
  }
}
