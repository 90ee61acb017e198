package io.viewq.cli.bench;

import io.viewq.fleet.cluster.Inspector;
import io.viewq.fleet.cluster.LocalCluster;
import io.viewq.fleet.cluster.Usage;
import io.viewq.fleet.link.Connector;
import io.viewq.fleet.link.Credentials;
import io.viewq.fleet.load.Fleet;
import io.viewq.fleet.load.Verdict;
import io.viewq.fleet.measure.Figures;
import io.viewq.fleet.measure.Measurement;
import io.viewq.server.config.Address;
import io.viewq.server.config.Durations;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a plan on a cluster that is ready.
 *
 * @param local the cluster's processes, if they are this one's children
 */
record Run(
    Plan plan,
    List<Address> nodes,
    Credentials credentials,
    @Nullable LocalCluster local,
    PrintWriter progress) {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private record Reading(Usage servers, Usage driver) {}

  Report execute() throws IOException, InterruptedException {
    try (Connector connector =
        plan.access().connect(nodes, credentials, plan.workload().devices())) {
      progress.printf(
          "Opening %,d sessions and enqueueing %,d tasks%n",
          plan.workload().devices(), plan.workload().backlog());
      return measure(new Fleet(plan.workload(), connector, PATIENCE));
    }
  }

  private Report measure(Fleet fleet) throws IOException, InterruptedException {
    progress.printf(
        "Warming up for %s, then measuring for %s%n",
        Durations.format(plan.warmup()), Durations.format(plan.duration()));
    Inspector inspector = new Inspector(nodes, credentials);
    Map<Integer, Inspector.View> views = inspector.views();
    Measurement measurement =
        new Measurement(System.nanoTime() + plan.warmup().toNanos(), plan.duration());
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
        local == null ? null : Cost.between(first.servers(), last.servers(), figures),
        Cost.between(first.driver(), last.driver(), figures),
        verdict);
  }

  private Reading read() throws IOException {
    return new Reading(
        local == null ? Usage.NONE : local.usage(), Usage.of(ProcessHandle.current()));
  }
}
