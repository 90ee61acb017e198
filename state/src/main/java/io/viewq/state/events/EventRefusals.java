package io.viewq.state.events;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;

/** Why a feed cannot go on from a cursor. */
public final class EventRefusals {
  public static final Failure BAD_CURSOR =
      of(
          ErrorCode.INVALID_REQUEST,
          "`after` is not a cursor of this feed. Pass `now`, or the whole `next` of an earlier page for"
              + " the same zone or `zone_prefix`.");

  public static final Failure DROPPED =
      of(
              ErrorCode.EVENTS_EXPIRED,
              "Events after this cursor are older than `keep_events`, and have been dropped. Read the"
                  + " tasks' present state, and go on from this error's `next`.")
          .toBuilder()
          .setCause(FailureCause.EVENTS_DROPPED)
          .build();

  public static final Failure LOST =
      of(
          ErrorCode.EVENTS_EXPIRED,
          "This cursor has passed events that a restore or a recovery has undone, or that another"
              + " cluster had. Read the tasks' present state, and go on from this error's `next`.");

  private EventRefusals() {}

  private static Failure of(ErrorCode code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }
}
