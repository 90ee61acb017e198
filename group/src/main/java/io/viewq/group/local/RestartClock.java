package io.viewq.group.local;

import static io.viewq.group.local.GroupClock.LONGEST_WAY_MILLIS;
import static io.viewq.group.local.GroupClock.WALL_DRIFT_MILLIS;

import io.viewq.group.Clock;
import io.viewq.group.Epoch;
import io.viewq.group.View;
import io.viewq.group.local.DurableState.WallAnchor;
import io.viewq.group.log.GroupLog;
import io.viewq.group.message.ReplicaReport.Reading;
import java.util.Optional;

/**
 * Elapsed time for a replica that has restarted and follows no epoch yet. It asks the machine's
 * uptime, or after a reboot its wall clock.
 *
 * <p>A wall clock that jumps during the wait was wrong either before or after. The lower reading
 * counts, since it forgets nothing early, unless the log proves that the clock started behind.
 */
final class RestartClock {
  private final Clock clock;
  private final DurableState state;

  /** The anchor's offset at the start. The saved one moves with the jumps that do not count. */
  private long startOffsetMillis;

  private boolean startedBehind;

  /** The wall clock's lead over the monotonic one at the start. */
  private long startLeadMillis;

  /** That lead when the anchor was last checked, if it has been. */
  private Optional<Long> checkedLeadMillis = Optional.empty();

  RestartClock(Clock clock, DurableState state) {
    this.clock = clock;
    this.state = state;
  }

  void start(GroupLog log) {
    View last = log.lastView();
    long loggedMillis = log.lastTimeMillis() + (last == null ? 0 : last.downtimeMillis());
    // In this order, a pause between the two readings cannot look like a later jump ahead.
    long monotonicMillis = clock.monotonicMillis();
    long wallMillis = clock.wallMillis();
    startLeadMillis = wallMillis - monotonicMillis;
    startOffsetMillis = state.wallAnchor().offsetMillis();
    startedBehind = wallMillis - startOffsetMillis < loggedMillis - LONGEST_WAY_MILLIS;
  }

  /** Gives away the error that the uptime or the wall clock may have. */
  Reading reading() {
    Epoch epoch = state.wallAnchor().epoch();
    if (epoch.equals(Epoch.NONE)) {
      return Reading.NONE;
    }
    long elapsedMillis = byUptime().orElseGet(() -> byWallClock(clock.wallMillis()));
    return new Reading(epoch, elapsedMillis - WALL_DRIFT_MILLIS);
  }

  boolean readsUptime() {
    return byUptime().isPresent();
  }

  /** Moves the anchor with the wall clock, so that the next start takes no jump for downtime. */
  void keepAnchor() {
    WallAnchor saved = state.wallAnchor();
    long leadMillis = clock.wallMillis() - clock.monotonicMillis();
    // The uptime is too slow to read at every tick.
    if (saved.epoch().equals(Epoch.NONE)
        || checkedLeadMillis
            .filter(checked -> Math.abs(leadMillis - checked) <= WALL_DRIFT_MILLIS)
            .isPresent()) {
      return;
    }
    checkedLeadMillis = Optional.of(leadMillis);
    Optional<Long> byUptime = byUptime();
    long wallMillis = clock.wallMillis();
    long offsetMillis = wallMillis - byUptime.orElseGet(() -> byWallClock(wallMillis));
    if (Math.abs(offsetMillis - saved.offsetMillis()) > WALL_DRIFT_MILLIS) {
      state.anchor(
          new WallAnchor(saved.epoch(), offsetMillis, saved.boot(), saved.uptimeOffsetMillis()));
    }
  }

  private long byWallClock(long wallMillis) {
    long withoutJumpsMillis = clock.monotonicMillis() + startLeadMillis;
    long countedMillis = startedBehind ? wallMillis : Math.min(wallMillis, withoutJumpsMillis);
    return countedMillis - startOffsetMillis;
  }

  private Optional<Long> byUptime() {
    WallAnchor anchor = state.wallAnchor();
    return clock
        .uptime()
        .filter(up -> up.boot() == anchor.boot())
        .map(up -> up.millis() - anchor.uptimeOffsetMillis() - Clock.Uptime.STEP_MILLIS);
  }
}
