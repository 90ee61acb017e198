package io.viewq.lab.scenario;

import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.cluster.topology.MapChange;
import io.viewq.lab.cluster.MemoryDisks;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.link.Operation;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Score;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.HdrHistogram.Histogram;

/**
 * The fleet works at a site whose standby is behind a poor uplink. Its claims are measured without
 * a standby, during the first copy, in each trial with one that is current, stalled, catching up
 * and full, and without again. The head office's disks are in memory, as if on other machines.
 */
final class StandbyLag implements Script {
  private static final double MOST_TIMES_NORMAL = 1.1;
  private static final Duration LIMIT = Duration.ofMinutes(1);

  /** It shares no factor with the standby's timers, so the looks fall anywhere between them. */
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(37);

  @Override
  public void prepare(LocalCluster cluster, PrivateNetwork network, MemoryDisks disks)
      throws IOException, InterruptedException {
    SiteWithStandby.join(cluster, network, List.of());
    for (LocalNode keeper : SiteWithStandby.officeIn(cluster)) {
      disks.add(keeper);
    }
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    SiteWithStandby site = new SiteWithStandby(stage);
    site.startFleet();
    site.slowUplink(List.of());
    new Run(stage, site).compare();
  }

  private record Measured(String state, double p99Millis) {}

  private record Run(Stage stage, SiteWithStandby site) {
    void compare() throws IOException, InterruptedException {
      List<Double> without = new ArrayList<>();
      List<Measured> with = new ArrayList<>();
      addNormals(without);
      site.addStandby();
      with.add(measure("while copying", () -> timed("the first copy", site::awaitCurrent)));
      for (int trial = 0; trial < stage.setup().trials(); trial++) {
        stage.markTrial(System.currentTimeMillis());
        with.addAll(trial());
      }
      site.change(new MapChange.RemoveStandby(site.name()));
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

    private List<Measured> trial() throws IOException, InterruptedException {
      Measured current = measure("while current", () -> timed("keeping up", this::watchLag));
      for (LocalNode keeper : site.office()) {
        keeper.pause();
      }
      Measured stalled = measure("while stalled", this::pass);
      for (LocalNode keeper : site.office()) {
        keeper.resume();
      }
      Measured catchingUp =
          measure("while catching up", () -> timed("catching up", site::awaitCurrent));
      return List.of(current, stalled, catchingUp, measureWhileFull());
    }

    private Measured measureWhileFull() throws IOException, InterruptedException {
      MemoryDisks.setFull(site.office(), true);
      Stage.await(
          "the standby to stop",
          LIMIT,
          () -> site.look().filter(it -> it.state() == StandbyHealth.State.STOPPED).isPresent());
      Measured full = measure("while full", this::pass);
      MemoryDisks.setFull(site.office(), false);
      site.awaitCurrent();
      return full;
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
      double seconds = SiteWithStandby.secondsSince(startNanos);
      stage.gauge(what + ", s").record(seconds);
      stage
          .gauge(what + ", Mbit/s")
          .record((stage.network().uplinkBytes() - bytes) * 8 / 1e6 / seconds);
    }

    private void watchLag() throws InterruptedException {
      Histogram micros = Waits.histogram();
      long endNanos = System.nanoTime() + stage.setup().duration().toNanos();
      while (System.nanoTime() - endNanos < 0) {
        Optional<StandbyHealth> seen = site.look();
        stage.check(seen.isPresent(), "the head office did not say how its standby stands");
        seen.ifPresent(it -> micros.recordValue(1_000 * SiteWithStandby.lagOf(it)));
        Thread.sleep(LOOK_INTERVAL);
      }
      Waits lags = Waits.of(micros);
      stage.gauge("lag p50, ms").record(lags.p50Millis());
      stage.gauge("lag p99, ms").atMost(SiteWithStandby.MOST_LAG_MILLIS).record(lags.p99Millis());
      stage.gauge("longest lag, ms").record(lags.longestMillis());
    }
  }
}
