package io.viewq.group.sequencer;

import io.viewq.group.local.GroupClock;
import io.viewq.group.local.Local;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sequencer's record of when the group last worked. A gap of seconds is not papered over:
 * the group serves again only through a {@link View.Cause#RESUMED} view that tells its length.
 */
final class ServiceWatch {
  private static final long OUTAGE_MILLIS = 4_000;

  /** The group worked at that time if a majority answers the round and that index is stable. */
  private record Check(long timeMillis, long round, long index) {}

  private final Local local;
  private final GroupClock clock;
  private final Rounds rounds;

  private Check check;
  private @Nullable Check opening;
  private boolean awaitsOpening;

  ServiceWatch(Local local, Rounds rounds) {
    this.local = local;
    this.clock = local.groupClock();
    this.rounds = rounds;
    check = new Check(clock.now(), rounds.current(), local.log().last());
  }

  /** Whether the group works now, after a gap that a view must record. */
  boolean awaitsOpening() {
    return awaitsOpening;
  }

  /** Notes that the view that founds or resumes the group has just been appended. */
  void opened() {
    awaitsOpening = false;
    opening = new Check(clock.now(), 0, local.log().last());
  }

  void update(long confirmedRound) {
    long stable = local.log().stable();
    if (opening != null) {
      if (stable < opening.index) {
        return;
      }
      clock.served(opening.timeMillis);
      opening = null;
    }
    if (confirmedRound >= check.round && stable >= check.index) {
      awaitsOpening = clock.outageMillis(check.timeMillis) > OUTAGE_MILLIS;
      if (!awaitsOpening) {
        clock.served(check.timeMillis);
      }
      check = new Check(clock.now(), rounds.current() + 1, local.log().last());
    }
  }
}
