package io.viewq.cli.bench;

import io.viewq.fleet.cluster.LocalCluster;
import io.viewq.fleet.scenario.Scenario;
import io.viewq.fleet.stage.Setup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of a temporary cluster. */
final class TemporaryOptions {
  @Option(names = "--servers", paramLabel = "N", description = "Its nodes (default: 5).")
  private int nodes = LocalCluster.Shape.DEFAULT.nodes();

  @Option(names = "--groups", paramLabel = "N", description = "Its groups (default: 64).")
  private int groups = LocalCluster.Shape.DEFAULT.groups();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "A directory on the disk to measure (default: /var/tmp).")
  private Path parent = LocalCluster.SCRATCH;

  @Option(names = "--secure", description = "Give it TLS and tokens, as a scenario's has.")
  private boolean secure;

  @Option(names = "--insecure", description = "Give a scenario's no TLS and no tokens.")
  private boolean insecure;

  Path parent() {
    if (!Files.isDirectory(parent)) {
      throw new IllegalArgumentException(parent + " is not a directory; name one with --data");
    }
    return parent;
  }

  LocalCluster.Shape shape() {
    return shape(secure, LocalCluster.Shape.DEFAULT.retryWindow());
  }

  LocalCluster.Shape shape(Scenario scenario, Setup setup) {
    if (nodes < scenario.fewestNodes()) {
      throw new IllegalArgumentException(
          "%s needs at least %d servers".formatted(scenario, scenario.fewestNodes()));
    }
    return shape(!insecure, scenario.retryWindow(setup.duration()));
  }

  private LocalCluster.Shape shape(boolean withTls, Duration retryWindow) {
    if (secure && insecure) {
      throw new IllegalArgumentException("give --secure or --insecure, not both");
    }
    return new LocalCluster.Shape(nodes, groups, withTls, retryWindow);
  }
}
