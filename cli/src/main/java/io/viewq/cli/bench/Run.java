package io.viewq.cli.bench;

import io.viewq.fleet.cluster.Inspector;
import io.viewq.fleet.cluster.Usage;
import io.viewq.fleet.driver.Driver;
import io.viewq.fleet.link.Connector;
import io.viewq.fleet.load.Fleet;
import io.viewq.fleet.load.Verdict;
import io.viewq.fleet.measure.Figures;
import io.viewq.fleet.measure.Measurement;
import io.viewq.fleet.stage.Venue;
import io.viewq.server.config.Durations;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;

/** Carries out a plan on a cluster that is ready. */
record Run(Plan plan, Venue venue, PrintWriter progress) {
  private record Reading(Usage servers, Usage driver) {}

  Report execute() throws IOException, InterruptedException {
    try (Connector connector =
        plan.access().connect(venue.nodes(), venue.credentials(), plan.workload().devices())) {
      progress.printf(
          "Opening %,d sessions and enqueueing %,d tasks%n",
          plan.workload().devices(), plan.workload().backlog());
      return measure(new Fleet(plan.workload(), connector, Driver.PATIENCE));
    }
  }

  private Report measure(Fleet fleet) throws IOException, InterruptedException {
    Inspector inspector = new Inspector(venue.nodes(), venue.credentials());
    Map<Integer, Inspector.View> views = inspector.views();
    Duration warmup = plan.warmupFromNow();
    progress.printf(
        "Warming up for %s, then measuring for %s%n",
        Durations.format(warmup), Durations.format(plan.duration()));
    Measurement measurement =
        new Measurement(System.nanoTime() + warmup.toNanos(), plan.duration());
    Fleet.Load load =
        plan.rate() == null ? fleet.saturate(measurement) : fleet.offer(plan.rate(), measurement);

    measurement.awaitStart();
    Reading first = read();
    measurement.awaitEnd();
    Reading last = read();
    load.stop();

    Figures figures = measurement.figures();
    Verdict verdict = fleet.audit();
    return new Report(
        verdict.passed(),
        plan,
        figures,
        inspector.countChangesSince(views),
        venue.local() == null ? null : Cost.between(first.servers(), last.servers(), figures),
        Cost.between(first.driver(), last.driver(), figures),
        verdict);
  }

  private Reading read() throws IOException {
    return new Reading(
        venue.local() == null ? Usage.NONE : venue.local().usage(),
        Usage.of(ProcessHandle.current()));
  }
}
