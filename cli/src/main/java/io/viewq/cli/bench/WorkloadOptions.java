package io.viewq.cli.bench;

import io.viewq.fleet.load.Workload;
import io.viewq.fleet.scenario.Scenario;
import io.viewq.fleet.stage.Setup;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that describe the fleet. */
final class WorkloadOptions {
  private static final int DEFAULT_DEVICES = 4_096;
  private static final long DEFAULT_BACKLOG = 10_000;
  private static final int DEFAULT_ZONES = 256;

  @Option(
      names = "--devices",
      paramLabel = "N",
      description =
          "Each has a session and one operation at a time (default: " + DEFAULT_DEVICES + ").")
  private Optional<Integer> devices = Optional.empty();

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Default: " + DEFAULT_ZONES + ", or one for each device if that is fewer.")
  private Optional<Integer> zones = Optional.empty();

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description = "The zones are NAME-1, NAME-2 and so on (default: ${DEFAULT-VALUE}).")
  private String site = Workload.DEFAULT_SITE;

  @Option(
      names = "--queues",
      paramLabel = "N",
      description = "Queues in each zone (default: ${DEFAULT-VALUE}).")
  private int queues = 1;

  @Option(
      names = "--skew",
      paramLabel = "S",
      description = "Zipf exponent of the zones' load; 0 is even (default: ${DEFAULT-VALUE}).")
  private double skew = 1;

  @Option(
      names = "--payload",
      paramLabel = "BYTES",
      description = "The size of each payload (default: ${DEFAULT-VALUE}).")
  private int payloadBytes = 200;

  @Option(
      names = "--backlog",
      paramLabel = "TASKS",
      description = "Tasks to enqueue first (default: " + DEFAULT_BACKLOG + ").")
  private Optional<Long> backlog = Optional.empty();

  @Option(
      names = "--locked",
      paramLabel = "SHARE",
      description = "Share of tasks with a lock (default: ${DEFAULT-VALUE}).")
  private double locked = 0.1;

  @Option(
      names = "--requeued",
      paramLabel = "SHARE",
      description = "Share of claimed tasks that are requeued (default: ${DEFAULT-VALUE}).")
  private double requeued = 0.05;

  @Option(
      names = "--next",
      paramLabel = "SHARE",
      description = "Share of completions that claim the next task (default: ${DEFAULT-VALUE}).")
  private double withNext = 0;

  Workload workload() {
    return workload(devices.orElse(DEFAULT_DEVICES), backlog.orElse(DEFAULT_BACKLOG));
  }

  Workload workload(Scenario scenario) {
    int count = devices.orElse(Setup.FULL_DEVICES);
    return workload(count, backlog.or(() -> scenario.backlog(count)).orElse(DEFAULT_BACKLOG));
  }

  private Workload workload(int devices, long backlog) {
    return new Workload(
        site,
        devices,
        zones.orElse(Math.clamp(devices, 1, DEFAULT_ZONES)),
        queues,
        skew,
        payloadBytes,
        backlog,
        new Workload.Mix(locked, requeued, withNext));
  }
}
