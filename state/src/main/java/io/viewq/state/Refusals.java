package io.viewq.state;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.sessions.OperationVerdict;

/** The errors that are not an operation's result. Most are constants, so refusing is cheap. */
public final class Refusals {
  static final Reply MISMATCH =
      Replies.failure(
          ErrorCode.OPERATION_MISMATCH,
          "This operation ID belongs to a different operation. Use a new SEQ for a new one.");
  static final Reply REVOKED =
      Replies.because(
          FailureCause.TOKEN_REVOKED,
          Replies.failure(ErrorCode.UNAUTHENTICATED, RevokedTokens.MESSAGE));
  public static final Reply REVOCATIONS_UNKNOWN =
      Replies.retryAfter(
          200,
          ErrorCode.NO_QUORUM,
          "The group is new, upgraded or recovered, and has yet to learn from the directory which"
              + " tokens are revoked. Retry the same ID. If this lasts, see 'viewq status'.");
  static final Reply FOREIGN_SESSION =
      Replies.failure(
          ErrorCode.FORBIDDEN,
          "The session is another worker's. Open one with this token, and use that.");
  static final Reply FOREIGN_CLAIM =
      Replies.failure(
          ErrorCode.FORBIDDEN,
          "Another worker holds the task. Only a supervisor can take it away, with release.");
  static final Reply FOREIGN_QUEUE =
      Replies.failure(
          ErrorCode.FORBIDDEN,
          "The task is in a queue from which this token may not take tasks. Use a token that may.");
  static final Reply OUT_OF_ORDER =
      Replies.failure(
          ErrorCode.OUT_OF_ORDER,
          "The operation that this one must follow is undecided. Send both again, in order.");
  public static final Reply OVERLOADED =
      Replies.retryAfter(
          100,
          ErrorCode.OVERLOADED,
          "This node has too many requests under way in the zone's group. Retry the same ID soon.");
  public static final Reply LOG_CROWDED =
      Replies.retryAfter(
          200,
          ErrorCode.OVERLOADED,
          "Enqueues are slowed while a replica catches up. Retry the same ID soon.");

  public static final Reply DISK_RESERVE_USED =
      Replies.retryAfter(
          500,
          ErrorCode.OVERLOADED,
          "The disks are nearly full, so work is slowed until space comes back. Retry the same ID.");
  public static final Reply NO_QUORUM =
      Replies.retryAfter(
          200,
          ErrorCode.NO_QUORUM,
          "This node cannot reach a majority of the zone's group. Retry the same ID on any node.");

  /** The same after a split. This copy did nothing, but an earlier one may have been applied. */
  public static final Reply SPLIT_OFF_ZONE =
      Replies.because(
          FailureCause.ZONE_SPLIT_OFF,
          Replies.retryAfter(
              200,
              ErrorCode.NO_QUORUM,
              "This node cannot reach the zone's group yet. Retry the same ID on any node."));

  /** No client is told where a zone lives. To it, this is a node that cannot serve the zone. */
  public static final Reply FOREIGN_ZONE =
      Replies.because(
          FailureCause.ZONE_GIVEN_TO_SITE,
          Replies.retryAfter(
              200,
              ErrorCode.NO_QUORUM,
              "The zone is passing to a new site, which has yet to start or which this node has not heard of. Retry the same ID on any node."));

  public static final Reply OWNER_UNKNOWN =
      Replies.retryAfter(
          200,
          ErrorCode.NO_QUORUM,
          "The group has been recovered, and has yet to learn from the directory whether it still"
              + " owns this zone. Retry the same ID. If this lasts, see 'viewq status'.");

  public static final Reply STALE =
      Replies.retryAfter(
          100,
          ErrorCode.NO_QUORUM,
          "This node was held up, so the request may be an old one. Retry the same ID on any node.");
  static final Reply OVERTAKEN =
      Replies.retryAfter(
          100,
          ErrorCode.NO_QUORUM,
          "This opening was held up, and the worker opened another session meanwhile or just before."
              + " Send it again only if it is to supersede that one.");
  public static final Reply DISK_FULL =
      Replies.retryAfter(
          1_000,
          ErrorCode.DISK_FULL,
          "This node is too low on disk space for new tasks. Free some, or shorten `keep_events` in its"
              + " node.toml, and retry the same ID.");
  public static final Reply OUTCOME_UNKNOWN =
      Replies.failure(
          ErrorCode.OUTCOME_UNKNOWN,
          "This node cannot tell whether the request is applied. Retry the same ID on any node.");

  static final Reply QUARANTINED =
      quarantined(
          1_000,
          "The zone was recovered or restored, and no holder may go on until 'viewq resume'. Retry the same ID.");
  static final Reply RENEWING_TOKENS =
      quarantined(100, "The group is still giving its held tasks new tokens. Retry soon.");

  private static final Reply SESSION_EXPIRED =
      Replies.failure(
          ErrorCode.SESSION_EXPIRED,
          "The session has expired, ended with a recovery, or is not this zone's. Open a new one,"
              + " and look the task or worker up instead of resending the operation.");
  private static final Reply ABORTED =
      Replies.failure(
          ErrorCode.OPERATION_ABORTED,
          "The operation was resolved as aborted and will never be applied. Use a new SEQ.");
  private static final Reply OPERATION_EXPIRED =
      Replies.failure(
          ErrorCode.OPERATION_EXPIRED,
          "The retry window of this SEQ, or of a higher one, has passed. Look the task or worker up"
              + " instead of resending the operation.");
  private static final Reply SUPERSEDED =
      Replies.failure(
          ErrorCode.SESSION_SUPERSEDED,
          "The worker has opened a newer session, so the operation will never be applied. Use the"
              + " newer session, and give each device a worker name of its own.");

  private Refusals() {}

  /** Released clients know no other code on which they only wait and retry. */
  private static Reply quarantined(int retryAfterMillis, String message) {
    return Replies.because(
        FailureCause.QUARANTINED,
        Replies.retryAfter(retryAfterMillis, ErrorCode.NO_QUORUM, message));
  }

  static Reply generationMismatch(long generation) {
    return Reply.newBuilder()
        .setFailure(
            Failure.newBuilder()
                .setCode(ErrorCode.GENERATION_MISMATCH)
                .setMessage(
                    "The worker's newest session is not the one that this opening replaces. Send"
                        + " the opening again under the same key, and replace this generation.")
                .setGeneration(generation))
        .build();
  }

  public static Reply of(OperationVerdict.Barred barred) {
    return switch (barred) {
      case SESSION_EXPIRED -> SESSION_EXPIRED;
      case ABORTED -> ABORTED;
      case OPERATION_EXPIRED -> OPERATION_EXPIRED;
      case SUPERSEDED -> SUPERSEDED;
    };
  }
}
