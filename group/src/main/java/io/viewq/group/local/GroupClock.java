package io.viewq.group.local;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Epoch;
import io.viewq.group.View;
import io.viewq.group.local.DurableState.WallAnchor;
import io.viewq.group.log.GroupLog;
import io.viewq.group.message.ReplicaReport;
import io.viewq.group.message.ReplicaReport.Reading;
import io.viewq.group.message.SequencerTimes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Group time as one replica knows it. It never runs backwards in the log, nor faster than real
 * time: every estimate here is a lower bound, so in doubt time is lost and a lease ends late.
 *
 * <p><i>Elapsed time</i> is group time plus the {@link Downtime} that it has missed.
 */
public final class GroupClock {
  /** The {@link #servedAtMillis} of a group whose clock stopped, so that nobody can tell. */
  static final long NEVER = -1;

  /** A group that has not shown that it works for this long is not serving. */
  private static final long SERVICE_LAPSE_MILLIS = 2_000;

  /** Each hop between whole-millisecond clocks could otherwise gain almost this much. */
  private static final long ROUNDING_MILLIS = 1;

  /** Two monotonic clocks take at least this long to drift a millisecond apart. */
  private static final long MILLIS_PER_DRIFT = 1_000;

  /**
   * How far the wall clock may stray from its anchor. Each restart of all replicas loses this much,
   * and a retry window has only a second to spare before its results are refused too late.
   */
  static final long WALL_DRIFT_MILLIS = 20;

  /** One machine's clock adds no more than this to what a majority says, in case it is wrong. */
  static final long LONGEST_WAY_MILLIS = 500;

  /**
   * A replica's report, when it arrived by the monotonic clock, and how long after it was asked
   * for.
   */
  public record Answer(ReplicaReport report, long receivedMillis, long roundTripMillis) {}

  private final Clock clock;
  private final DurableState state;
  private final RestartClock restart;

  private Epoch epoch = Epoch.NONE;
  private long offsetMillis;
  private long floorMillis;
  private long downtimeMillis;
  private long servedAtMillis = NEVER;

  /** The time that the epoch's first word should have told, by what this replica knew before. */
  private long expectedMillis;

  /** Another machine's wall clock made it, so it counts only if no replica has one of its own. */
  private WallAnchor storedAnchor = new WallAnchor(Epoch.NONE, 0);

  GroupClock(Clock clock, DurableState state) {
    this.clock = clock;
    this.state = state;
    restart = new RestartClock(clock, state);
  }

  /** Notes the clocks at the replica's start, once its state is loaded or inherited. */
  void start(GroupLog log) {
    restart.start(log);
  }

  void noteStoredAnchor(Epoch of, long wallLeadMillis) {
    storedAnchor = new WallAnchor(of, wallLeadMillis);
  }

  public long now() {
    return Math.max(floorMillis, clock.monotonicMillis() + offsetMillis);
  }

  public long offsetMillis() {
    return offsetMillis;
  }

  /** Returns elapsed time minus the monotonic clock's. It drops when a flush loses time. */
  public long elapsedOffsetMillis() {
    return offsetMillis + downtimeMillis;
  }

  public SequencerTimes times() {
    return new SequencerTimes(now(), downtimeMillis, servedAtMillis);
  }

  /**
   * Returns the last group time at which this replica vouches that the group worked. A clock that a
   * late word has set is behind, and would hide as much of an outage, so that much is taken off.
   * The clock is not put forward on suspicion, since that could end a lease early.
   */
  long vouchedServiceMillis() {
    return Math.max(NEVER, servedAtMillis - Math.max(0, expectedMillis - floorMillis));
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

  /**
   * Goes on with the clock of the group that this one was split off at that checkpoint. If that has
   * begun another epoch since, this one starts as after a restart.
   */
  void inherit(GroupClock parent, Checkpoint split) {
    if (split.view().filter(view -> view.epoch().equals(parent.epoch)).isPresent()) {
      long servedMillis = Math.min(parent.vouchedServiceMillis(), split.timeMillis());
      begin(parent.epoch, new SequencerTimes(parent.now(), parent.downtimeMillis, servedMillis));
    }
  }

  /** Follows the word of that epoch's sequencer. */
  public void follow(Epoch followed, SequencerTimes word) {
    if (!followed.equals(epoch)) {
      expectedMillis = elapsedReading().timeMillis() - word.downtimeMillis();
      begin(followed, word);
      return;
    }
    served(word.servedAtMillis());
    // A word that is further behind than drift explains was delayed, and would lose that time.
    // Never going back at all would add up the drift.
    long estimateMillis = now();
    long driftMillis = (estimateMillis - floorMillis) / MILLIS_PER_DRIFT;
    if (word.timeMillis() >= estimateMillis - driftMillis) {
      set(word.timeMillis());
    }
  }

  /**
   * Starts a new epoch's clock where that of the adopted log has got to. Readings of any other
   * epoch are ignored: time may have been lost since, and they would bring it back as a jump.
   *
   * @param isRecovery whether most replicas may have lost their clocks with their disks
   * @return the new epoch's {@link View#downtimeMillis}
   */
  public long carryOver(
      Epoch next, GroupLog adopted, Collection<Answer> answers, int majority, boolean isRecovery) {
    Epoch previous = adopted.outline().end().epoch();
    long timeMillis = adopted.lastTimeMillis();
    long servedMillis = NEVER;
    List<Reading> elapsed = new ArrayList<>();
    List<Reading> unbroken = new ArrayList<>();
    for (Answer answer : answers) {
      ReplicaReport report = answer.report;
      long ageMillis = clock.monotonicMillis() - answer.receivedMillis - ROUNDING_MILLIS;
      if (report.time().epoch().equals(previous)) {
        timeMillis = Math.max(timeMillis, report.time().timeMillis() + ageMillis);
        servedMillis = Math.max(servedMillis, report.servedAtMillis());
      }
      elapsed.add(new Reading(report.elapsed().epoch(), report.elapsed().timeMillis() + ageMillis));
      if (!report.time().equals(Reading.NONE)) {
        unbroken.add(elapsed.getLast());
      }
    }
    // The few that have a clock may have it from a late message, and then see no outage.
    if (unbroken.size() < majority) {
      servedMillis = NEVER;
    }
    servedMillis = Math.min(servedMillis, waitingSince(adopted, answers));
    View last = adopted.lastView();
    elapsed.removeIf(it -> it.epoch().equals(Epoch.NONE));
    if (isRecovery && elapsed.isEmpty()) {
      // A standby's copy has never followed a sequencer.
      elapsed.add(
          new Reading(storedAnchor.epoch(), clock.wallMillis() - storedAnchor.offsetMillis()));
    }
    int witnesses = isRecovery ? Math.min(majority, elapsed.size()) : majority;
    long missedMillis =
        Math.max(
            last == null ? 0 : last.downtimeMillis(),
            Downtime.missedBy(new Reading(previous, timeMillis), elapsed, unbroken, witnesses));
    if (unbroken.isEmpty() && last != null && state.wallAnchor().epoch().equals(previous)) {
      // The others' readings lack their time on the way. This machine's own does not, but a wall
      // clock may have jumped, so it can make up for no more than a round trip.
      long wayMillis =
          restart.readsUptime()
              ? LONGEST_WAY_MILLIS
              : Math.min(LONGEST_WAY_MILLIS, roundTripTo(majority, answers));
      long ownMillis = elapsedReading().timeMillis() - timeMillis;
      missedMillis = Math.clamp(ownMillis, missedMillis, missedMillis + wayMillis);
    }
    expectedMillis = timeMillis;
    begin(next, new SequencerTimes(timeMillis, missedMillis, servedMillis));
    return missedMillis;
  }

  private static long roundTripTo(int majority, Collection<Answer> answers) {
    return answers.stream()
        .mapToLong(Answer::roundTripMillis)
        .sorted()
        .limit(majority)
        .max()
        .orElse(0);
  }

  /**
   * Returns the time of the first entry that none of them has seen become stable. A sequencer
   * counts a wait for slow disks as service, and only it would have told how long that wait was.
   */
  private static long waitingSince(GroupLog adopted, Collection<Answer> answers) {
    long stable = answers.stream().mapToLong(it -> it.report.log().stable()).max().orElse(0);
    long first = Math.max(stable, adopted.stable()) + 1;
    return first <= adopted.last() ? adopted.entry(first).stamp().timeMillis() : Long.MAX_VALUE;
  }

  private void begin(Epoch next, SequencerTimes times) {
    epoch = next;
    downtimeMillis = times.downtimeMillis();
    servedAtMillis = times.servedAtMillis();
    set(times.timeMillis());
    // Ahead of the epoch's first entry, so that whoever holds that can measure a downtime after it.
    anchorWallClock();
  }

  private void set(long timeMillis) {
    floorMillis = timeMillis;
    offsetMillis = timeMillis - clock.monotonicMillis() - ROUNDING_MILLIS;
  }

  /** Keeps a note on disk of how the wall clock relates to elapsed time, to measure downtime by. */
  public void anchorWallClock() {
    if (epoch.equals(Epoch.NONE)) {
      restart.keepAnchor();
      return;
    }
    // Read first, so that a pause between the two readings loses time and gains none.
    long elapsedMillis = now() + downtimeMillis;
    long wallOffsetMillis = clock.wallMillis() - elapsedMillis;
    WallAnchor saved = state.wallAnchor();
    if (!saved.epoch().equals(epoch)
        || Math.abs(wallOffsetMillis - saved.offsetMillis()) > WALL_DRIFT_MILLIS) {
      state.anchor(
          clock
              .uptime()
              .map(
                  up ->
                      new WallAnchor(
                          epoch, wallOffsetMillis, up.boot(), up.millis() - elapsedMillis))
              .orElseGet(() -> new WallAnchor(epoch, wallOffsetMillis)));
    }
  }

  Reading timeReading() {
    return epoch.equals(Epoch.NONE) ? Reading.NONE : new Reading(epoch, now());
  }

  Reading elapsedReading() {
    return epoch.equals(Epoch.NONE)
        ? restart.reading()
        : new Reading(epoch, now() + downtimeMillis);
  }
}
