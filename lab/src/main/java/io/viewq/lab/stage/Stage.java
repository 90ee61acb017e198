package io.viewq.lab.stage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewq.admin.ClusterException;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.LocalCluster;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.Durations;
import io.viewq.lab.cluster.Meter;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.cluster.SpareCores;
import io.viewq.lab.driver.Drivers;
import io.viewq.lab.link.Access;
import io.viewq.lab.link.Counts;
import io.viewq.lab.load.Profile;
import io.viewq.lab.load.Verdict;
import io.viewq.lab.load.Workload;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.measure.Loading;
import io.viewq.lab.measure.Recorder;
import io.viewq.lab.measure.Sample;
import io.viewq.lab.measure.Timeline;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cluster with a fleet at work on it, for the length of one scenario. One thread directs it. */
public final class Stage {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration SETTLE_LIMIT = Duration.ofMinutes(2);

  /** Clients take up to half of this to go back. They never do if their groups have moved. */
  private static final Duration RETURN_LIMIT = Duration.ofMinutes(1);

  /** Something that takes time. */
  public interface Action {
    void run() throws IOException, InterruptedException;
  }

  /** Something to wait for. */
  public interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  private final Setup setup;
  private final TargetCluster venue;
  private final SpareCores spareCores;
  private final Consumer<String> progress;
  private final Inspector inspector;
  private final Drivers drivers = new Drivers();
  private final Recorder recorder = new Recorder();
  private final Map<String, Gauge> gauges = new LinkedHashMap<>();
  private final List<String> complaints = new ArrayList<>();
  private final List<Long> trialsMillis = new ArrayList<>();
  private Loading loading = Loading.NONE;
  private List<Meter> meters = List.of();
  private @Nullable EventFollower follower;
  private @Nullable ClientSpread firstSpread;
  private long warmMillis;
  private long connections;
  private long checkedBesides;

  private Stage(
      Setup setup, TargetCluster venue, SpareCores spareCores, Consumer<String> progress) {
    this.spareCores = spareCores;
    this.setup = setup;
    this.venue = venue;
    this.progress = progress;
    inspector = new Inspector(venue.nodes(), venue.credentials());
  }

  /** Plays a script on a cluster that is ready. One that breaks off still has an outcome. */
  public static Outcome play(
      Script script,
      Setup setup,
      TargetCluster venue,
      SpareCores spareCores,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    Stage stage = new Stage(setup, venue, spareCores, progress);
    try (Drivers drivers = stage.drivers) {
      try {
        script.play(stage);
        if (stage.follower != null) {
          stage.follower.stop();
        }
      } catch (ClusterException e) {
        stage.complaints.add("the scenario broke off: " + e.getMessage());
      }
      List<Meter.Cost> costs = Meter.costs(stage.meters);
      return stage.outcome(costs, drivers.stop());
    }
  }

  public Setup setup() {
    return setup;
  }

  public Credentials credentials() {
    return venue.credentials();
  }

  /** Returns the nodes of each site, in the order of the sites' names. */
  public Map<String, List<Address>> sites() {
    return venue.sites();
  }

  public Inspector inspector() {
    return inspector;
  }

  public LocalCluster cluster() {
    return requireNonNull(venue.local());
  }

  public PrivateNetwork network() {
    return requireNonNull(venue.network());
  }

  /** Returns the one reader of new events, which starts when it is first needed. */
  public EventFollower follower() throws IOException, InterruptedException {
    if (follower == null) {
      follower = new EventFollower(venue);
    }
    return follower;
  }

  public Groups groups() {
    return new Groups(cluster(), setup.workload());
  }

  /** Starts the whole fleet, and returns when it has warmed up. */
  public void startFleet() throws IOException, InterruptedException {
    startFleet(venue.nodes(), setup.workload(), setup.access());
  }

  public void startFleet(List<Address> nodes, Workload workload, Access access)
      throws IOException, InterruptedException {
    if (venue.local() != null) {
      awaitSettled();
    }
    loading = drivers.prepare(venue.order(nodes, workload, access, setup.rate()), progress);
    if (workload.profile() == Profile.FLOOR) {
      follower();
    }
    drivers.begin(recorder);
    drivers.awaitAnswers(System.nanoTime(), SETTLE_LIMIT);
    progress.accept("Warming up for " + Durations.format(setup.warmup()));
    Thread.sleep(setup.warmup());
    // A cold cluster may have fallen behind, which is no part of any trial.
    drivers.awaitAnswers(System.nanoTime(), SETTLE_LIMIT);
    connections = inspector.isCheapToPoll() ? inspector.countConnections() : 0;
    Thread.sleep(Instant.now().until(setup.measureFrom()));
    warmMillis = System.currentTimeMillis();
    meters = venue.meters();
  }

  /** Ends a fleet whose nodes are gone for good, and returns its own record of its tasks. */
  public Counts abandonFleet() throws IOException, InterruptedException {
    meters = List.of();
    return drivers.abandon().tasks();
  }

  /**
   * Plays the steps once for each trial, each time from a whole and settled cluster whose clients
   * are where they were at first.
   */
  public void trials(Trial.Steps steps) throws IOException, InterruptedException {
    for (int number = 1; number <= setup.trials(); number++) {
      progress.accept("Trial %d of %d".formatted(number, setup.trials()));
      awaitSettled();
      ClientSpread spread = spread();
      firstSpread = firstSpread == null ? spread : firstSpread;
      Trial trial = new Trial(this, /* isLast= */ number == setup.trials());
      markTrial(System.currentTimeMillis());
      steps.play(trial);
      trial.restore();
      gauge("healthy members removed").atMost(0).count(trial.healthyMembersRemoved());
      if (!trial.harmed().isEmpty()) {
        gauge("the fleet's connections that the fault hit")
            .count(trial.harmed().stream().mapToLong(it -> spread.at(it).connections()).sum());
      }
      trial.awaitClients();
      spareCores.vacate();
    }
  }

  /** Starts the nodes that are stopped, and waits until all are ready. */
  public void restartNodes() throws IOException, InterruptedException {
    spareCores.restart(cluster());
  }

  /** Waits until those nodes have as many clients as before the first trial, or says that not. */
  void awaitClientsOf(List<Address> nodes) throws InterruptedException {
    ClientSpread first = requireNonNull(firstSpread);
    Instant deadline = Instant.now().plus(RETURN_LIMIT);
    while (!nodes.isEmpty()) {
      ClientSpread now = spread();
      if (nodes.stream().allMatch(node -> now.hasRegained(node, first))) {
        return;
      } else if (Instant.now().isAfter(deadline)) {
        progress.accept("  some clients have not gone back, so the next fault hits fewer");
        return;
      }
    }
  }

  private ClientSpread spread() throws InterruptedException {
    return ClientSpread.of(inspector.isCheapToPoll() ? venue.nodes() : List.of(), inspector);
  }

  public void markTrial(long wallMillis) {
    trialsMillis.add(wallMillis);
  }

  /** Returns the waits of all operations that are unanswered at any time during the action. */
  public Waits waitsDuring(Action action) throws IOException, InterruptedException {
    return waitsDuring(_ -> true, action);
  }

  public Waits waitsDuring(Predicate<Sample> filter, Action action)
      throws IOException, InterruptedException {
    Recorder.Watch watch = recorder.watch(filter);
    action.run();
    drivers.awaitAnswers(watch.stop(), SETTLE_LIMIT);
    Waits waits = watch.close();
    if (waits.count() == 0) {
      throw nothingMeasured();
    }
    return waits;
  }

  static ClusterException nothingMeasured() {
    return new ClusterException("no operation fell into a measurement; raise --rate or --duration");
  }

  public Waiters fleet() {
    return new Waiters() {
      @Override
      public String label() {
        return "";
      }

      @Override
      public Recorder recorder() {
        return recorder;
      }

      @Override
      public void awaitAnswers(long dueNanos) throws IOException, InterruptedException {
        drivers.awaitAnswers(dueNanos, SETTLE_LIMIT);
      }
    };
  }

  /** Takes a result of {@link Inspector#views}. A silent node makes this slow. */
  public ViewHistory viewsSince(Map<Integer, Inspector.View> before) throws InterruptedException {
    return new ViewHistory(before, inspector.changesSince(before));
  }

  public List<Double> longestWaitsByTrial() {
    return Timeline.of(recorder.timelineSince(0)).longestWaitsFrom(trialsMillis);
  }

  /** Returns how many of the fleet's operations have been answered so far. */
  public long answered() {
    return recorder.answered();
  }

  /** Adds to the report's count of answers those that the script has checked itself. */
  public void countChecked(long answers) {
    checkedBesides += answers;
  }

  /** Returns the figure of that name, which the report lists in the order of first use. */
  public Gauge gauge(String name) {
    return gauges.computeIfAbsent(name, _ -> new Gauge(name, progress));
  }

  /** Fails the run, as a wrong answer does, unless something holds. */
  public void check(boolean holds, String otherwise) {
    if (!holds) {
      complaints.add(otherwise);
    }
  }

  public static void await(String what, Duration limit, Condition condition)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(limit);
    while (!condition.holds()) {
      if (Instant.now().isAfter(deadline)) {
        throw new ClusterException("waited %d s in vain for %s".formatted(limit.toSeconds(), what));
      }
      Thread.sleep(POLL);
    }
  }

  public static <T extends @Nullable Object> T await(String what, Future<T> result)
      throws IOException, InterruptedException {
    try {
      return result.get(SETTLE_LIMIT.toSeconds(), SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new ClusterException("waited in vain for " + what + ": " + e, e);
    }
  }

  public void awaitSettled() throws IOException, InterruptedException {
    await(
        "the groups to go back to their preferred sequencers",
        SETTLE_LIMIT,
        // A long run under uneven load changes the preferences, so the map is read again.
        () -> cluster().reshaper().isSettled() && groups().haveTheirPreferredSequencers());
  }

  private Outcome outcome(List<Meter.Cost> costs, Verdict verdict) {
    complaints.addAll(verdict.complaints());
    return new Outcome(
        complaints,
        gauges.values().stream().map(Gauge::score).toList(),
        recorder.answered() + checkedBesides,
        verdict.tasks(),
        loading,
        costs,
        connections,
        drivers.count(),
        trialsMillis,
        recorder.minutesSince(warmMillis),
        recorder.timelineSince(warmMillis));
  }
}
