package io.viewq.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.ClusterException;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Has the JVM record one node of a temporary cluster, through all that follows a real restart: a
 * replay, devices' handshakes and work, and a failover. Then it makes a cache of the classes that
 * the node loaded. A little of each is enough, since JDK 25 keeps no profiles for ZGC
 * (journal/decisions/quick-start.md).
 */
public final class NodeTraining {
  private static final LocalCluster.Shape SHAPE =
      new LocalCluster.Shape(3, 6, /* secure= */ true, Duration.ofMinutes(10));

  private static final int DEVICES = 8;
  private static final Duration RECORDING_LIMIT = Duration.ofMinutes(5);

  private NodeTraining() {}

  public static void writeCache(Path cache) throws IOException, InterruptedException {
    Launcher launcher = Launcher.current().shortLived().withJavaOptions("-Xmx384m");
    Path record = Files.createTempFile("viewq-", ".record");
    String recordOption = "-XX:AOTConfiguration=" + record;
    try {
      rehearse(
          launcher, launcher.withJavaOptions("-XX:AOTMode=record").withJavaOption(recordOption));
      // In this mode the JVM runs no program, but needs the same class path and options.
      Process creation =
          launcher
              .withJavaOptions(
                  "-XX:AOTMode=create -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching")
              .withJavaOption(recordOption)
              .withJavaOption("-XX:AOTCache=" + cache)
              .viewq("node")
              .start();
      String said = new String(creation.getInputStream().readAllBytes(), UTF_8);
      if (creation.waitFor() != 0) {
        throw new ClusterException("the JVM could not make the cache: " + said);
      }
    } finally {
      Files.deleteIfExists(record);
    }
  }

  private static void rehearse(Launcher launcher, Launcher recording)
      throws IOException, InterruptedException {
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    try (LocalCluster cluster = LocalCluster.temporary(launcher, scratch, SHAPE)) {
      LocalNode recorded = cluster.nodes().getFirst();
      TrainingFleet fleet = new TrainingFleet(cluster);
      cluster.start();
      fleet.work(DEVICES);
      recorded.kill();
      recorded.install(recording);
      cluster.start();
      fleet.work(DEVICES);
      cluster.nodes().getLast().kill();
      fleet.work(DEVICES);
      recorded.terminate();
      if (!recorded.awaitExit(RECORDING_LIMIT)) {
        throw new ClusterException("the temporary node did not write its record");
      }
    }
  }
}
