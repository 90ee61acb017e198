package io.viewq.node.relay;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import java.util.Map;

/**
 * The form in which a refusal's {@link FailureCause} crosses a relay link at level 2. Release 0.4.0
 * has no such field, and compares the whole failure with its own. So these texts are a format, and
 * must never change.
 */
final class Level2Refusals {
  /** From this level on, every node knows the field. */
  private static final int LEVEL = 3;

  private static final Map<FailureCause, Reply> BY_CAUSE =
      Map.of(
          FailureCause.ZONE_GIVEN_TO_SITE,
          Replies.retryAfter(
              200,
              ErrorCode.NO_QUORUM,
              "The zone is passing to a new site, which has yet to start or which this node has not heard of. Retry the same ID on any node."),
          FailureCause.ZONE_SPLIT_OFF,
          Replies.retryAfter(
              200,
              ErrorCode.NO_QUORUM,
              "This node cannot reach the zone's group yet. Retry the same ID on any node."),
          FailureCause.LEASES_KEPT,
          Replies.retryAfter(
              500,
              ErrorCode.OVERLOADED,
              "The disks are nearly full, so work is slowed until space comes back. Retry the same ID within 5 seconds."),
          FailureCause.NO_CLAIM_CONCERNED,
          Replies.retryAfter(
              500,
              ErrorCode.OVERLOADED,
              "The disks are nearly full, so work is slowed until space comes back. Retry the same ID later."));

  private Level2Refusals() {}

  static Reply encode(Reply reply, int level) {
    Reply former = level < LEVEL ? BY_CAUSE.get(reply.getFailure().getCause()) : null;
    return former == null ? reply : reply.toBuilder().setFailure(former.getFailure()).build();
  }

  /** It takes no level, since the sender may not have heard of a rise. */
  static Reply decode(Reply reply) {
    if (reply.hasFailure()) {
      for (Map.Entry<FailureCause, Reply> former : BY_CAUSE.entrySet()) {
        if (former.getValue().getFailure().equals(reply.getFailure())) {
          return Replies.because(former.getKey(), reply);
        }
      }
    }
    return reply;
  }
}
