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
 * Gets the era for this replica's next flush from its host. An era is kept in memory only, and
 * serves for one flush. So no era begins twice, with two histories.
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
    // Once any promise in an era is known, a flush may have begun it. And one that has waited for
    // its flush may have been overtaken by a later grant.
    long least = Math.max(local.location().leastEra(), cut.lineup().era() + 1);
    if (era != null
        && era.number() > Math.max(newest.era(), logged.era())
        && era.number() >= least) {
      return era;
    }
    era = null;
    if (!isAsking && local.awake().now() >= askAt) {
      Epoch highest = logged.isAfter(newest) ? logged : newest;
      ask(
          new Era.Request(
              Math.max(highest.nextEra(local.environment().clock().wallMillis()), least),
              cut.lineup().era(),
              local.environment().random().nextLong(),
              purposeOf(cut)));
    }
    return null;
  }

  /** Whether a flush on that cut needs an era of its own, if its epoch must pass that one. */
  boolean isNeededFor(Cut cut, Epoch newest) {
    return purposeOf(cut) != Era.Purpose.ORDINARY || isOthersEra(local, cut, newest);
  }

  /**
   * Whether the epoch is of an era that the cut's log lacks. Whoever was granted that may have
   * begun it, or may yet, with another history.
   */
  static boolean isOthersEra(Local local, Cut cut, Epoch epoch) {
    return epoch.era() > cut.log().end().epoch().era()
        && local.environment().records().givesOrdinaryEras();
  }

  private Era.Purpose purposeOf(Cut cut) {
    if (cut.cause() == Cause.RECOVERED) {
      return Era.Purpose.RECOVERY;
    }
    return cut.needsNewEra() || local.location().owesEra(cut.log())
        ? Era.Purpose.REQUIRED
        : Era.Purpose.ORDINARY;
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
