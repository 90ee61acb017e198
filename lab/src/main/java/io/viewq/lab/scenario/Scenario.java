package io.viewq.lab.scenario;

import io.viewq.admin.local.LocalCluster;
import io.viewq.cluster.config.Durations;
import io.viewq.lab.link.Access;
import io.viewq.lab.load.Profile;
import io.viewq.lab.load.Workload;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Setup;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The scenarios, with their default numbers of trials and durations. */
@SuppressWarnings("ImmutableEnumChecker") // Scripts keep no state.
public enum Scenario {
  SILENT(SequencerFault.SILENT, 20, "10s"),
  KILLED(SequencerFault.KILLED, 10, "10s"),
  SILENT_PYTHON(SequencerFault.SILENT_FOR_PYTHON, 10, "10s"),
  KILLED_MANY_GROUPS(SequencerFault.KILLED_WITH_MANY_GROUPS, 10, "10s"),
  SIGTERM(Restarts.BUSIEST_SEQUENCER, 10, "1s"),
  ROLLING_RESTART(Restarts.ALL_IN_TURN, 10, "1s"),
  ROLLING_UPGRADE(new RollingUpgrade(), 3, "1s"),
  ALL_RESTART(AllDown.PROCESSES, 3, "100ms"),
  POWER_CUT(AllDown.POWER, 3, "100ms"),
  FOLLOWER_KILLED(FollowerFault.KILLED, 5, "10s"),
  FOLLOWER_SLOW_DISK(FollowerFault.SLOW_DISK, 5, "10s"),
  TWO_SILENT(DoubleFault.BOTH_SILENT, 10, "10s"),
  SUCCESSOR_KILLED(DoubleFault.SUCCESSOR_KILLED, 10, "10s"),
  SLOW_CPU(SlowSequencer.CPU, 10, "20s"),
  STOLEN_CPU(SlowSequencer.STOLEN_CPU, 3, "2m"),
  SLOW_DISK(SlowSequencer.DISK, 10, "20s"),
  DISTANT(SlowSequencer.DISTANCE, 10, "20s"),
  LOSSY(SlowSequencer.LOSS, 10, "20s"),
  SLOW_LINK(SlowSequencer.LINK, 10, "20s"),
  THIN_LINKS(new ThinLinks(), 3, "20s"),
  STAMPEDE_SPREAD(Stampede.SPREAD, 3, "2s"),
  STAMPEDE_ONE_NODE(Stampede.ONE_NODE, 10, "2s"),
  STAMPEDE_STANDBY(Stampede.STANDBY, 10, "2s"),
  STAMPEDE_ONE_GROUP(Stampede.ONE_GROUP, 3, "2s"),
  STAMPEDE_WAITING(Stampede.WAITING, 3, "2s"),
  FLUSH_BACKLOG(new FlushBacklog(), 10, "2s"),
  DEDUP_GROWTH(new DedupGrowth(), 1, "30m"),
  REBUILD(new Rebuild(), 1, "30s"),
  GROW(new Grow(), 1, "30m"),
  ZONE_MOVE(new ZoneMove(), 1, "20s"),
  STANDBY(new StandbyLag(), 3, "30s"),
  STANDBY_SWITCH(StandbySwitch.NEAR_DEVICES, 3, "10s"),
  STANDBY_SWITCH_FAR(StandbySwitch.FAR_DEVICES, 3, "10s"),
  STANDBY_LOSS(new StandbyLoss(), 1, "10s"),
  OVERLOAD(new Overload(), 1, "1m"),
  WAVE(new Wave(), 3, "1s"),
  RECALL(new Recall(), 3, "1s"),
  STEPS(new Steps(), 3, "1s"),
  COMING_DUE(new ComingDue(), 3, "30s"),
  FEED(new Feed(), 3, "10s"),
  HTTP(new HttpPeak(), 3, "20s"),
  STEADY(Steady.IN_ONE_ROOM, 1, "20m"),
  STEADY_APART(Steady.FAR_APART, 1, "20m"),
  PAUSES(new Pauses(), 1, "20m"),
  EXTERNAL(new External(), 1, "1m"),
  HEAD_OFFICE(HeadOffice.FEED_FOR_EACH_SITE, 1, "1m"),
  HEAD_OFFICE_ONE_FEED(HeadOffice.ONE_FEED, 1, "1m");

  private final Script script;
  private final int trials;
  private final Duration duration;

  Scenario(Script script, int trials, String duration) {
    this.script = script;
    this.trials = trials;
    this.duration = Durations.parse(duration);
  }

  public static Scenario named(String name) {
    return Stream.of(values())
        .filter(scenario -> scenario.toString().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("expected one of " + List.of(values())));
  }

  public Script script() {
    return script;
  }

  public int trials() {
    return trials;
  }

  public Duration duration() {
    return duration;
  }

  /** Returns the default load. */
  public Profile profile() {
    return this == FEED ? Profile.FLOOR : Profile.WAREHOUSE;
  }

  /** Returns the default number of operations a second. */
  public int rate() {
    return hasTwoSites() ? SiteWithStandby.RATE / fleetShare() : Setup.FULL_RATE;
  }

  /** Returns the default size of the fleet. */
  public int devices() {
    return hasTwoSites() ? SiteWithStandby.DEVICES / fleetShare() : Setup.FULL_DEVICES;
  }

  private int fleetShare() {
    return this == STANDBY_SWITCH_FAR ? StandbySwitch.FAR_SHARE : 1;
  }

  /** Whether its cluster is a site and a head office, which keeps that site's standby. */
  public boolean hasTwoSites() {
    return this == STANDBY || this == STANDBY_LOSS || script instanceof StandbySwitch;
  }

  /** Returns the default number of groups. */
  public int groups() {
    if (hasTwoSites()) {
      return SiteWithStandby.SITE_GROUPS;
    }
    return this == KILLED_MANY_GROUPS ? 640 : LocalCluster.Shape.DEFAULT.groups();
  }

  /** Returns the size of the smallest cluster that can survive the scenario. */
  public int fewestNodes() {
    return switch (this) {
      case TWO_SILENT, SUCCESSOR_KILLED, REBUILD -> 5;
      case DEDUP_GROWTH, OVERLOAD, WAVE, RECALL, STEPS, COMING_DUE, FEED, HTTP, STEADY, PAUSES -> 1;
      case ALL_RESTART, POWER_CUT -> 1;
      default -> 3;
    };
  }

  /** Whether it is played on a cluster that runs already, and not on one of its own. */
  public boolean needsRunningCluster() {
    return this == EXTERNAL || script instanceof HeadOffice;
  }

  /** Whether it meddles with packets. */
  public boolean needsPrivateNetwork() {
    return this == STEADY_APART
        || this == THIN_LINKS
        || hasTwoSites()
        || (script instanceof SlowSequencer slow && slow.needsPrivateNetwork());
  }

  /** Whether the other nodes may run on other machines. */
  public boolean harmsOneNode() {
    return script instanceof SequencerFault
        || script instanceof FollowerFault
        || script instanceof Stampede
        || this == SLOW_CPU
        || this == STOLEN_CPU
        || this == SLOW_DISK
        || this == SIGTERM
        || this == FLUSH_BACKLOG;
  }

  /** Returns how the fleet connects, which is as asked unless the scenario is about HTTP. */
  public Access access(Access asked, Workload workload) {
    if (!(script instanceof Stampede || this == HTTP)) {
      return asked;
    }
    if (script instanceof Stampede && workload.devices() < 2) {
      throw new IllegalArgumentException("a stampede needs at least two devices");
    }
    return new Access(/* http= */ true, workload.devices(), asked.threads());
  }

  /** Returns the tasks that a fleet of the given size first enqueues, if the scenario says. */
  public Optional<Long> backlog(int devices) {
    if (hasTwoSites()) {
      return Optional.of(this == STANDBY_LOSS ? StandbyLoss.BACKLOG : SiteWithStandby.BACKLOG);
    }
    return this == REBUILD
        ? Optional.of(Rebuild.TASKS * devices / Setup.FULL_DEVICES)
        : Optional.empty();
  }

  /** Returns the cluster's retry window, which shrinks with a run that is meant to fill it. */
  public Duration retryWindow(Duration length) {
    return this == DEDUP_GROWTH
        ? DedupGrowth.retryWindow(length)
        : LocalCluster.Shape.DEFAULT.retryWindow();
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
