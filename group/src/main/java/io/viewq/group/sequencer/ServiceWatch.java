package io.viewq.group.sequencer;

import io.viewq.group.local.GroupClock;
import io.viewq.group.local.Local;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sequencer's record of when the group last worked. A gap of seconds is not papered over:
 * the group serves again only through a {@link View.Cause#RESUMED} view that tells its length.
 *
 * <p>On disks that are {@linkplain DiskWaits known to be slow}, the group works for as long as a
 * majority answers. A long wait for them gets such a view too, but the group serves meanwhile.
 */
final class ServiceWatch {
  private static final long OUTAGE_MILLIS = 4_000;

  /** A holder that waits longer than this for each answer cannot be expected to keep its lease. */
  private static final long LONG_WAIT_MILLIS = 5_000;

  /** The group worked at that time if a majority answers the round and that index is stable. */
  private record Check(long timeMillis, long round, long index) {}

  private final Local local;
  private final GroupClock clock;
  private final Rounds rounds;
  private final DiskWaits waits;

  private Check check;
  private @Nullable Check opening;
  private boolean awaitsOpening;
  private boolean isWaitRecorded;

  /** The length of a long wait that no view has told yet, or 0. */
  private long untoldWaitMillis;

  ServiceWatch(Local local, Rounds rounds) {
    this.local = local;
    this.clock = local.groupClock();
    this.rounds = rounds;
    waits = new DiskWaits(local);
    check = new Check(clock.now(), rounds.current(), local.log().last());
  }

  /** If the group works now, after a gap that a view must record, returns the gap's length. */
  OptionalLong outageToRecord() {
    return awaitsOpening || owesWait()
        ? OptionalLong.of(Math.max(clock.outageMillis(clock.now()), untoldWaitMillis))
        : OptionalLong.empty();
  }

  /** Whether a view must tell of a long wait before anything else is ordered. */
  boolean owesWait() {
    return untoldWaitMillis > 0;
  }

  /** See {@link DiskWaits#noteStall}. */
  void noteStall() {
    waits.noteStall();
  }

  /** Notes that the view that founds or resumes the group has just been appended. */
  void opened() {
    awaitsOpening = false;
    untoldWaitMillis = 0;
    opening = new Check(clock.now(), 0, local.log().last());
  }

  void update(long confirmedRound) {
    watchWaits();
    long stable = waits.isAsExpected() ? local.log().last() : local.log().stable();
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

  private void watchWaits() {
    if (!isWaitRecorded && waits.followsStall() && waits.waitedMillis() > LONG_WAIT_MILLIS) {
      isWaitRecorded = true;
      untoldWaitMillis = waits.waitedMillis();
    }
    if (waits.update()) {
      isWaitRecorded = false;
    }
  }
}
