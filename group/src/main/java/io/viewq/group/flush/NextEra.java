package io.viewq.group.flush;

import io.viewq.group.Epoch;
import io.viewq.group.Era;
import io.viewq.group.View.Cause;
import io.viewq.group.flush.FlushRules.Cut;
import io.viewq.group.local.Local;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Gets the era for this replica's next flush from its host. An era is kept in memory only, and is
 * given up with the first view that follows. So no era begins twice, with two histories.
 */
final class NextEra {
  private static final long ASK_AGAIN_MILLIS = 500;

  private final Local local;
  private @Nullable Era era;
  private @Nullable String failure;
  private boolean isAsking;
  private long askAt = Long.MIN_VALUE;

  NextEra(Local local) {
    this.local = local;
  }

  /**
   * Returns the era in which to flush on that cut, or else asks for one.
   *
   * @param newest the highest epoch that this replica has heard of
   */
  @Nullable Era eraFor(Cut cut, Epoch newest) {
    Epoch logged = cut.log().end().epoch();
    // A flush that failed has left promises in its era, and may be tried again there.
    if (era != null
        && era.number() >= newest.era()
        && era.number() > logged.era()
        && era.number() >= local.location().leastEra()) {
      return era;
    }
    era = null;
    if (!isAsking && local.awake().now() >= askAt) {
      Epoch highest = logged.isAfter(newest) ? logged : newest;
      ask(
          new Era.Request(
              Math.max(
                  highest.nextEra(local.environment().clock().wallMillis()),
                  local.location().leastEra()),
              cut.lineup().era(),
              local.environment().random().nextLong(),
              cut.cause() == Cause.RECOVERED));
    }
    return null;
  }

  private void ask(Era.Request request) {
    isAsking = true;
    local
        .environment()
        .await(
            local.environment().records().newEra(request),
            answer -> {
              isAsking = false;
              failure = null;
              era = answer;
            },
            thrown -> {
              isAsking = false;
              askAt = local.awake().now() + ASK_AGAIN_MILLIS;
              Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : null;
              failure = String.valueOf(Objects.requireNonNullElse(cause, thrown).getMessage());
            });
  }

  /** Whether the last request has failed. */
  boolean isWithheld() {
    return failure != null;
  }

  String waitingFor() {
    return failure != null ? failure : "a new era";
  }

  /** Gives up the era, since the group has a view. */
  void end() {
    era = null;
    failure = null;
  }
}
