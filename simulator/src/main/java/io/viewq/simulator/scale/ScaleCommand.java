package io.viewq.simulator.scale;

import io.viewq.cluster.config.ConfigException;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code scripts/simulate scale}. */
@Command(
    name = "scale",
    description = "Runs a large cluster, and silences a node and then its rack.",
    showDefaultValues = true,
    sortOptions = false)
public final class ScaleCommand implements Callable<Integer> {
  @Option(names = "--nodes", paramLabel = "N")
  private int nodes = 1_000;

  @Option(names = "--groups", paramLabel = "N")
  private int groups = 640;

  @Option(names = "--racks", paramLabel = "N")
  private int racks = 5;

  @Option(names = "--seed", paramLabel = "N")
  private long seed = 1;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  @Override
  public Integer call() {
    try {
      if (racks < 3) {
        throw new ConfigException("groups outlive a rack only if there are 3 racks or more");
      }
      print(ScaleRun.of(new Site(nodes, groups, racks), seed));
      return ExitCode.OK;
    } catch (ConfigException e) {
      System.err.println(e.getMessage());
      return ExitCode.USAGE;
    }
  }

  private void print(ScaleRun.Findings findings) {
    System.out.printf("%d nodes in %d racks, %d groups: every check held%n", nodes, racks, groups);
    print("peers", findings.traffic().peers());
    print("messages a second", findings.traffic().messages());
    print("heartbeats a second", findings.traffic().heartbeats());
    print(findings.node());
    print(findings.rack());
  }

  private static void print(String subject, LongSummaryStatistics perNode) {
    System.out.printf(
        "a node's %s: %.1f on average, %d at most%n",
        subject, perNode.getAverage(), perNode.getMax());
  }

  private static void print(ScaleRun.Outage outage) {
    System.out.printf(
        "%d silent: %d groups hit and no other disturbed, %d failed over within %d ms,"
            + " no node sequenced more than %d%n",
        outage.nodes(),
        outage.groupsHit(),
        outage.failovers(),
        outage.slowestFailoverMillis(),
        outage.mostSequenced());
  }
}
