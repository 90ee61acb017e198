package io.viewq.lab.bench;

import io.viewq.lab.load.Profile;
import io.viewq.lab.load.Workload;
import io.viewq.lab.scenario.Scenario;
import io.viewq.lab.stage.Setup;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the fleet. */
final class WorkloadOptions {
  private static final int DEFAULT_DEVICES = 4_096;
  private static final long DEFAULT_BACKLOG = 10_000;
  private static final int DEFAULT_ZONES = 256;
  private static final long WAREHOUSE_BACKLOG = 200_000_000;
  private static final String KEPT_BACKLOG = "kept";

  @Option(
      names = "--load",
      paramLabel = "NAME",
      description = {
        "simple, or warehouse, which is the default in a scenario and with --keep.",
        "The warehouse has 40000 devices with a connection each, TLS, 200 million tasks, priorities,"
            + " pallets, long polls, cancels, updates and look-ups.",
        "floor is the warehouse with tags, renewals and a reader of all events.",
        "aisles is the warehouse with a pallet and an aisle for each task, and three places in an aisle."
      })
  private Optional<Profile> profile = Optional.empty();

  @Option(
      names = "--devices",
      paramLabel = "N",
      description =
          "Each has a session and one operation at a time (default: "
              + DEFAULT_DEVICES
              + "; 40000 in a warehouse or a scenario).")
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
      description = "Queues in each zone (default: 1; 3 in a warehouse).")
  private Optional<Integer> queues = Optional.empty();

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
      description =
          "Tasks to enqueue first (default: "
              + DEFAULT_BACKLOG
              + "; 200 million in a warehouse, unless --devices is given).")
  private Optional<Long> backlog = Optional.empty();

  @Option(
      names = "--backlog-name",
      paramLabel = "NAME",
      description = "Use the backlog of that name if an earlier run has loaded it, else load it.")
  private Optional<String> backlogName = Optional.empty();

  @Option(
      names = "--locked",
      paramLabel = "SHARE",
      description = "Share of tasks with a lock (default: 0.1; 0.3 in a warehouse; 1 in aisles).")
  private Optional<Double> locked = Optional.empty();

  @Option(
      names = "--requeued",
      paramLabel = "SHARE",
      description = "Share of claimed tasks that are requeued (default: ${DEFAULT-VALUE}).")
  private double requeued = 0.05;

  @Option(
      names = "--next",
      paramLabel = "SHARE",
      description =
          "Share of completions that claim the next task (default: 0; a third in a warehouse).")
  private Optional<Double> withNext = Optional.empty();

  Workload workload(@Nullable Scenario scenario, boolean clusterIsKept) {
    Profile chosen =
        profile.orElse(
            scenario != null
                ? scenario.profile()
                : clusterIsKept ? Profile.WAREHOUSE : Profile.SIMPLE);
    boolean isWarehouse = chosen.isWarehouse();
    int count =
        devices.orElse(
            scenario != null
                ? scenario.devices()
                : isWarehouse ? Setup.FULL_DEVICES : DEFAULT_DEVICES);
    return new Workload(
        chosen,
        site,
        count,
        zones.orElse(Math.clamp(count, 1, DEFAULT_ZONES)),
        queues.orElse(isWarehouse ? 3 : 1),
        skew,
        payloadBytes,
        backlog
            .or(() -> scenario == null ? Optional.empty() : scenario.backlog(count))
            .orElse(isWarehouse && devices.isEmpty() ? WAREHOUSE_BACKLOG : DEFAULT_BACKLOG),
        backlogName.orElse(clusterIsKept && isWarehouse ? KEPT_BACKLOG : null),
        new Workload.Mix(
            locked.orElse(chosen == Profile.AISLES ? 1 : isWarehouse ? 0.3 : 0.1),
            requeued,
            withNext.orElse(isWarehouse ? 1 / 3.0 : 0)));
  }
}
