package io.viewq.lab.bench;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.connect.Credentials.Security;
import io.viewq.lab.cluster.Meter;
import io.viewq.lab.driver.Part;
import io.viewq.lab.link.Access;
import io.viewq.lab.load.Workload;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.measure.Loading;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Prints the rows that the reports of a plain run and of a scenario have in common. */
record SharedRows(PrintWriter out) {
  private static final double FEWEST_CORES_SHOWN = 0.005;
  private static final double MIB = 1 << 20;

  void load(Workload workload, @Nullable Integer rate, Part part) {
    row(
        "load",
        "%s, %s; %,d devices in %,d zones"
            .formatted(
                workload.profile(),
                rate == null ? "saturation" : "%,d operations a second, open loop".formatted(rate),
                workload.devices(),
                workload.zones()));
    if (!part.equals(Part.WHOLE)) {
      row(
          "part",
          "%d of %d; the figures are of its zones only".formatted(part.number(), part.count()));
    }
  }

  void clients(Access access, Security security) {
    row(
        "clients",
        "%,d %s, %s"
            .formatted(
                access.connections(),
                access.http() ? "HTTP connections" : "Java clients",
                switch (security) {
                  case NONE -> "without TLS";
                  case SHARED_TOKEN -> "with TLS and one token for all";
                  case OWN_TOKENS ->
                      "with TLS and a token for each " + (access.http() ? "device" : "client");
                }));
  }

  void backlog(Workload workload, Loading loading) {
    row(
        "backlog",
        "%,d tasks with payloads of %,d bytes; %,d were ready at the start"
            .formatted(workload.backlog(), workload.payloadBytes(), loading.ready()));
    if (loading.enqueued() == 0) {
      return;
    }
    Waits claims = loading.bystanders().claims();
    row(
        "loading",
        "%,.0f tasks a second for %,.1f s".formatted(loading.tasksPerSecond(), loading.seconds())
            + (claims.count() == 0
                ? ""
                : "; %,d claims of bystanders took %,.1f ms at p50 and %,.1f at p99"
                    .formatted(claims.count(), claims.p50Millis(), claims.p99Millis())));
  }

  /** Prints a column for each node. */
  void nodes(List<Meter.Cost> nodes) {
    if (nodes.isEmpty()) {
      return;
    }
    out.println();
    out.printf(
        "%-22s%s%9s%n",
        "node",
        nodes.stream().map(node -> "%9s".formatted(node.node())).collect(joining()),
        "mean");
    figure("cores", "%9.2f", nodes, Meter.Cost::cores);
    for (String kind :
        nodes.stream()
            .flatMap(node -> node.coresByThread().keySet().stream())
            .distinct()
            .toList()) {
      ToDoubleFunction<Meter.Cost> cores = node -> node.coresByThread().getOrDefault(kind, 0.0);
      if (nodes.stream().mapToDouble(cores).max().orElse(0) >= FEWEST_CORES_SHOWN) {
        figure("  " + kind, "%9.2f", nodes, cores);
      }
    }
    figure(
        "in the kernel",
        "%9.2f",
        nodes,
        node -> node.kernelCoresByThread().values().stream().mapToDouble(it -> it).sum());
    figure("waiting for a core", "%9.2f", nodes, Meter.Cost::queuedThreads);
    figure("disk writes, MB/s", "%9.1f", nodes, node -> node.writtenBytes() / node.seconds() / 1e6);
    figure("disk reads, MB/s", "%9.1f", nodes, node -> node.readBytes() / node.seconds() / 1e6);
    figure("resident, MiB", "%,9.0f", nodes, node -> node.residentBytes() / MIB);
    figure("  at most", "%,9.0f", nodes, node -> node.peakResidentBytes() / MIB);
    Meter.Cost any = nodes.getFirst();
    out.printf(
        "This machine's disks took %,.1f MB/s from all its processes, and were busy for %.0f%% of the time. Its host took %.1f cores.%n",
        any.machineWrittenBytes() / any.seconds() / 1e6,
        100 * any.diskBusyShare(),
        any.stolenCores());
    out.println();
  }

  void row(String label, String text) {
    out.printf("%-14s%s%n", label, text);
  }

  private void figure(
      String label, String format, List<Meter.Cost> nodes, ToDoubleFunction<Meter.Cost> value) {
    out.printf("%-22s", label);
    nodes.forEach(node -> out.printf(format, value.applyAsDouble(node)));
    out.printf(format + "%n", nodes.stream().mapToDouble(value).average().orElseThrow());
  }
}
