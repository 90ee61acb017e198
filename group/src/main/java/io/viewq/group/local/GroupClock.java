package io.viewq.group.local;

import io.viewq.group.Clock;
import io.viewq.group.Epoch;
import io.viewq.group.local.DurableState.WallAnchor;
import io.viewq.group.log.GroupLog;
import io.viewq.group.message.Message;
import io.viewq.group.message.Report;
import io.viewq.group.message.Report.Reading;
import java.util.Collection;

/**
 * Group time as one replica knows it. It never runs backwards in the log, nor faster than real
 * time: every estimate here is a lower bound, so in doubt time is lost and a lease ends late.
 */
public final class GroupClock {
  /** The {@link #servedAtMillis} of a group whose clock stopped, so that nobody can tell. */
  static final long NEVER = -1;

  /** A group that has not shown that it works for this long is not serving. */
  private static final long SERVICE_LAPSE_MILLIS = 2_000;

  /** Each hop between whole-millisecond clocks could otherwise gain almost this much. */
  private static final long ROUNDING_MILLIS = 1;

  /**
   * How far the wall clock may stray from its anchor. Each restart of all replicas loses this much,
   * and a retry window has only a second to spare before its results are refused too late.
   */
  private static final long WALL_DRIFT_MILLIS = 50;

  /** A replica's report, and when it arrived by the monotonic clock. */
  public record Answer(Report report, long receivedMillis) {}

  private final Clock clock;
  private final DurableState state;

  private Epoch epoch = Epoch.NONE;
  private long offsetMillis;
  private long floorMillis;
  private long servedAtMillis = NEVER;

  GroupClock(Clock clock, DurableState state) {
    this.clock = clock;
    this.state = state;
  }

  public long now() {
    return Math.max(floorMillis, clock.monotonicMillis() + offsetMillis);
  }

  public long offsetMillis() {
    return offsetMillis;
  }

  /** Returns the last group time at which the group is known to have worked. */
  public long servedAtMillis() {
    return servedAtMillis;
  }

  /** Returns for how long before that group time the group had not been known to work. */
  public long outageMillis(long atMillis) {
    return servedAtMillis == NEVER ? Long.MAX_VALUE : atMillis - servedAtMillis;
  }

  public boolean hasServedLately() {
    return outageMillis(now()) <= SERVICE_LAPSE_MILLIS;
  }

  public void served(long atMillis) {
    servedAtMillis = Math.max(servedAtMillis, atMillis);
  }

  /** Follows the sequencer's newest word. Keeping the highest estimate would add up clock drift. */
  public void follow(Message.Append append) {
    if (!append.epoch().equals(epoch) || append.timeMillis() > floorMillis) {
      set(append.epoch(), append.timeMillis());
      servedAtMillis = append.servedAtMillis();
    }
  }

  /**
   * Starts a new epoch's clock where that of the adopted log has got to. Readings of any other
   * epoch are ignored: time may have been lost since, and they would bring it back as a jump.
   *
   * @return how much time passed while no replica ran, as far as the wall clocks of a majority
   *     agree
   */
  public long carryOver(Epoch next, GroupLog adopted, Collection<Answer> answers, int majority) {
    Epoch previous = adopted.outline().end().epoch();
    long timeMillis = adopted.lastTimeMillis();
    long wallTimeMillis = Long.MAX_VALUE;
    int wallClocks = 0;
    boolean carried = false;
    servedAtMillis = NEVER;
    for (Answer answer : answers) {
      Report report = answer.report;
      long ageMillis = clock.monotonicMillis() - answer.receivedMillis - ROUNDING_MILLIS;
      if (report.monotonic().epoch().equals(previous)) {
        carried = true;
        timeMillis = Math.max(timeMillis, report.monotonic().timeMillis() + ageMillis);
        served(report.servedAtMillis());
      }
      if (report.wall().epoch().equals(previous)) {
        wallClocks++;
        wallTimeMillis = Math.min(wallTimeMillis, report.wall().timeMillis() + ageMillis);
      }
    }
    set(next, timeMillis);
    return carried || wallClocks < majority ? 0 : Math.max(0, wallTimeMillis - timeMillis);
  }

  private void set(Epoch newEpoch, long timeMillis) {
    boolean isNew = !newEpoch.equals(epoch);
    epoch = newEpoch;
    floorMillis = timeMillis;
    offsetMillis = timeMillis - clock.monotonicMillis() - ROUNDING_MILLIS;
    if (isNew) {
      // Ahead of the epoch's first entry, so that whoever holds that can measure a downtime after
      // it.
      anchorWallClock();
    }
  }

  /** Keeps a note on disk of how the wall clock relates to group time, to measure downtime by. */
  public void anchorWallClock() {
    WallAnchor saved = state.wallAnchor();
    long wallOffsetMillis = clock.wallMillis() - now();
    if (!saved.epoch().equals(epoch)
        || Math.abs(wallOffsetMillis - saved.offsetMillis()) > WALL_DRIFT_MILLIS) {
      state.anchor(new WallAnchor(epoch, wallOffsetMillis));
    }
  }

  Reading monotonicReading() {
    return epoch.equals(Epoch.NONE) ? Reading.NONE : new Reading(epoch, now());
  }

  /** Gives away the drift that the anchor allows, to stay a lower bound. */
  Reading wallReading() {
    WallAnchor anchor = state.wallAnchor();
    return anchor.epoch().equals(Epoch.NONE)
        ? Reading.NONE
        : new Reading(
            anchor.epoch(), clock.wallMillis() - anchor.offsetMillis() - WALL_DRIFT_MILLIS);
  }
}
