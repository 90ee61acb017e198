package io.viewq.lab.scenario;

import io.viewq.admin.local.LocalNode;
import io.viewq.admin.local.TwoSites;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.MapChange;
import io.viewq.lab.link.Operation;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Score;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Setup;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.HdrHistogram.Histogram;

/**
 * The fleet works at a site whose standby is behind a poor uplink. Its claims are measured without
 * a standby, during the first copy, in each trial with one that is current, stalled and catching
 * up, and without again.
 */
final class StandbyLag implements Script {
  static final int RATE = 5_000;
  static final int SITE_GROUPS = 8;
  static final int DEVICES = 6_000;
  static final long BACKLOG = 200_000;

  private static final Duration ROUND_TRIP = Duration.ofMillis(90);
  private static final int UPLINK_MBIT = 20;
  private static final int LOSS_PERCENT = 1;

  /** The share of the uplink that the manual advises. */
  private static final int STANDBY_MBIT = UPLINK_MBIT * 6 / 10;

  private static final int MOST_LAG_MILLIS = 1_000;
  private static final double MOST_TIMES_NORMAL = 1.1;
  private static final Duration COPY_LIMIT = Duration.ofHours(1);

  /** It shares no factor with the standby's timers, so the looks fall anywhere between them. */
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(37);

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    List<LocalNode> all = stage.cluster().nodes();
    List<LocalNode> office = all.subList(0, all.size() / 2);
    List<Address> site = addressesOf(all.subList(all.size() / 2, all.size()));
    Setup setup = stage.setup();
    stage.startFleet(site, setup.workload(), setup.access());
    stage.network().joinByUplink(site, addressesOf(office), ROUND_TRIP, UPLINK_MBIT, LOSS_PERCENT);
    new Run(stage, office).compare();
  }

  private static List<Address> addressesOf(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::address).toList();
  }

  private record Measured(String state, double p99Millis) {}

  private record Run(Stage stage, List<LocalNode> office) {
    void compare() throws IOException, InterruptedException {
      List<Double> without = new ArrayList<>();
      List<Measured> with = new ArrayList<>();
      String site = stage.setup().workload().site();
      addNormals(without);
      change(new MapChange.AddStandby(site, TwoSites.HEAD_OFFICE, STANDBY_MBIT, /* replicas= */ 0));
      with.add(measure("while copying", () -> timed("the first copy", this::awaitCurrent)));
      for (int trial = 0; trial < stage.setup().trials(); trial++) {
        stage.markTrial(System.currentTimeMillis());
        with.addAll(trial());
      }
      change(new MapChange.RemoveStandby(site));
      addNormals(without);

      double normal = Score.Bound.MEDIAN_AT_MOST.summarize(without);
      for (Measured it : with) {
        stage
            .gauge("claim p99 " + it.state() + ", % of the median without")
            .medianAtMost(100 * MOST_TIMES_NORMAL)
            .record(100 * it.p99Millis() / normal);
      }
    }

    private void addNormals(List<Double> p99s) throws IOException, InterruptedException {
      for (int i = 0; i < (stage.setup().trials() + 1) / 2; i++) {
        p99s.add(measure("without a standby", this::pass).p99Millis());
      }
    }

    private void change(MapChange change) throws IOException, InterruptedException {
      stage.cluster().reshaper().change(change);
    }

    private List<Measured> trial() throws IOException, InterruptedException {
      Measured current = measure("while current", () -> timed("keeping up", this::watchLag));
      for (LocalNode keeper : office) {
        keeper.pause();
      }
      Measured stalled = measure("while stalled", this::pass);
      for (LocalNode keeper : office) {
        keeper.resume();
      }
      Measured catchingUp =
          measure("while catching up", () -> timed("catching up", this::awaitCurrent));
      return List.of(current, stalled, catchingUp);
    }

    private Measured measure(String state, Stage.Action action)
        throws IOException, InterruptedException {
      double p99Millis =
          stage.waitsDuring(sample -> sample.verb() == Operation.Verb.CLAIM, action).p99Millis();
      stage.gauge("claim p99 " + state + ", ms").record(p99Millis);
      return new Measured(state, p99Millis);
    }

    private void pass() throws InterruptedException {
      Thread.sleep(stage.setup().duration());
    }

    /** The uplink's bytes include headers, repeated packets and the nodes' heartbeats. */
    private void timed(String what, Stage.Action action) throws IOException, InterruptedException {
      long bytes = stage.network().uplinkBytes();
      long startNanos = System.nanoTime();
      action.run();
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      stage.gauge(what + ", s").record(seconds);
      stage
          .gauge(what + ", Mbit/s")
          .record((stage.network().uplinkBytes() - bytes) * 8 / 1e6 / seconds);
    }

    private void awaitCurrent() throws IOException, InterruptedException {
      Stage.await(
          "the standby to catch up",
          COPY_LIMIT,
          () ->
              look()
                  .filter(it -> it.state() == StandbyHealth.State.CURRENT)
                  .filter(it -> lagOf(it) <= MOST_LAG_MILLIS)
                  .isPresent());
    }

    private void watchLag() throws InterruptedException {
      Histogram micros = Waits.histogram();
      long endNanos = System.nanoTime() + stage.setup().duration().toNanos();
      while (System.nanoTime() - endNanos < 0) {
        Optional<StandbyHealth> seen = look();
        stage.check(seen.isPresent(), "the head office did not say how its standby stands");
        seen.ifPresent(it -> micros.recordValue(1_000 * lagOf(it)));
        Thread.sleep(LOOK_INTERVAL);
      }
      Waits lags = Waits.of(micros);
      stage.gauge("lag p50, ms").record(lags.p50Millis());
      stage.gauge("lag p99, ms").atMost(MOST_LAG_MILLIS).record(lags.p99Millis());
      stage.gauge("longest lag, ms").record(lags.longestMillis());
    }

    private Optional<StandbyHealth> look() throws InterruptedException {
      return stage.inspector().standbysAt(office.getFirst().address()).stream().findFirst();
    }

    private static long lagOf(StandbyHealth standby) {
      return Objects.requireNonNullElse(standby.lagMs(), COPY_LIMIT.toMillis());
    }
  }
}
