package io.viewq.lab.bench;

import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.Usage;
import io.viewq.cluster.config.Durations;
import io.viewq.lab.cluster.Meter;
import io.viewq.lab.driver.Drivers;
import io.viewq.lab.driver.InProcess;
import io.viewq.lab.driver.Order;
import io.viewq.lab.driver.Workforce;
import io.viewq.lab.load.Profile;
import io.viewq.lab.load.Verdict;
import io.viewq.lab.measure.Figures;
import io.viewq.lab.measure.Loading;
import io.viewq.lab.measure.Measurement;
import io.viewq.lab.stage.EventFollower;
import io.viewq.lab.stage.TargetCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Carries out a plan on a cluster that is ready. */
record Run(Plan plan, TargetCluster venue, PrintWriter progress) {
  private record Reading(Usage servers, Usage driver) {}

  Report execute() throws IOException, InterruptedException {
    // The warehouse load has more sockets than a process may, and too large a heap for short
    // pauses.
    try (Workforce workforce =
        plan.workload().profile() == Profile.SIMPLE
            ? new InProcess(Duration.ZERO)
            : new Drivers()) {
      Order order = venue.order(venue.nodes(), plan.workload(), plan.access(), plan.rate());
      Loading loading = workforce.prepare(order, progress::println);
      EventFollower follower =
          plan.workload().profile() == Profile.FLOOR ? new EventFollower(venue) : null;
      Report report = measure(workforce, loading);
      if (follower != null) {
        follower.stop();
      }
      return report;
    }
  }

  private Report measure(Workforce workforce, Loading loading)
      throws IOException, InterruptedException {
    Inspector inspector = new Inspector(venue.nodes(), venue.credentials());
    Map<Integer, Inspector.View> views = inspector.views();
    Duration warmup = plan.warmupFromNow();
    progress.printf(
        "Warming up for %s, then measuring for %s%n",
        Durations.format(warmup), Durations.format(plan.duration()));
    Measurement measurement =
        new Measurement(System.nanoTime() + warmup.toNanos(), plan.duration());
    workforce.begin(measurement);

    measurement.awaitStart();
    Reading first = read(workforce);
    List<Meter> meters = venue.meters();
    measurement.awaitEnd();
    Reading last = read(workforce);
    List<Meter.Cost> nodes = Meter.costs(meters);
    Verdict verdict = workforce.stop();

    Figures figures = measurement.figures();
    return new Report(
        verdict.passed(),
        plan,
        venue.part(),
        venue.credentials().security(),
        loading,
        figures,
        inspector.countChangesSince(views),
        venue.local() == null ? null : Cost.between(first.servers(), last.servers(), figures),
        nodes,
        Cost.between(first.driver(), last.driver(), figures),
        verdict);
  }

  private Reading read(Workforce workforce) throws IOException {
    return new Reading(
        venue.local() == null ? Usage.NONE : venue.local().usage(), workforce.usage());
  }
}
