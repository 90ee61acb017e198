package io.viewq.api.backend;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;

/** The answers that routing gives by itself. They are built once, so that refusing is cheap. */
public final class RoutingRefusals {
  public static final Reply OVERLOADED =
      retry(
          ErrorCode.OVERLOADED,
          "This node has too many requests waiting. Retry with the same operation ID.");

  public static final Reply NO_QUORUM =
      retry(
          ErrorCode.NO_QUORUM,
          "This node cannot reach a replica of the zone's group. Retry with the same operation ID,"
              + " on another node if possible.");

  public static final Reply FENCED =
      retry(
          ErrorCode.NO_QUORUM,
          "This node is fenced, since the cluster's directory was recovered without it. Retry with"
              + " the same operation ID on another node. An operator must see 'viewq status'.");

  public static final Reply UNFENCED =
      retry(
          ErrorCode.NO_QUORUM,
          "The group's old nodes are not fenced, and may still give out its tasks. Retry once 'viewq"
              + " status' shows that they are, or use 'viewq resume --site SITE --old-nodes-stopped'.");
  public static final Reply LATER_ERA =
      retry(
          ErrorCode.NO_QUORUM,
          "The session or cursor is from a later era than this node knows, so its site may have been"
              + " promoted elsewhere. Retry with the same operation ID, at the standby's nodes if you can.");
  public static final Reply OUTCOME_UNKNOWN =
      retry(
          ErrorCode.OUTCOME_UNKNOWN,
          "The request was passed to a node that did not answer, so it may yet be applied. Retry"
              + " with the same operation ID on any node.");

  public static final Reply REPLY_TOO_LARGE =
      retry(
          ErrorCode.OUTCOME_UNKNOWN,
          "The answer is too large to pass between nodes. Send the same request to one of the"
              + " zone's replicas.");

  private static final int RETRY_AFTER_MILLIS = 100;

  private RoutingRefusals() {}

  private static Reply retry(ErrorCode code, String message) {
    return Replies.retryAfter(RETRY_AFTER_MILLIS, code, message);
  }
}
