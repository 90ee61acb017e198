package io.viewq.cli;

import io.viewq.admin.ExitCode;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewq up}. */
@Command(name = "up", description = "Runs a five-process cluster on this machine until Ctrl-C.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class UpCommand implements Callable<Integer> {
  /** The launcher as the user typed it, so that what is suggested can be pasted. */
  private static final String PROGRAM = System.getProperty("viewq.typed", "viewq");

  private static final int FIRST_PORT = 7400;
  private static final Duration POLL = Duration.ofMillis(250);

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "DIR",
      arity = "0..1",
      defaultValue = "viewq-cluster",
      description = "The cluster's files, created if needed (default: ./${DEFAULT-VALUE}).")
  private Path directory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try (LocalCluster cluster =
        LocalCluster.lasting(directory, LocalCluster.Shape.DEFAULT, FIRST_PORT)) {
      out.printf("Starting %d nodes in %s%n", cluster.nodes().size(), directory);
      cluster.start();
      for (LocalNode node : cluster.nodes()) {
        out.printf(
            "  %s  %s://%s  process %d  log %s%n",
            node.name(), cluster.credentials().scheme(), node.address(), node.pid(), node.log());
      }
      suggest(cluster, out);
      watch(cluster, out);
    }
    return ExitCode.OK.number();
  }

  private void suggest(LocalCluster cluster, PrintWriter out) {
    Address first = cluster.nodes().getFirst().address();
    boolean secure = cluster.config().isSecure();
    String where = first.port() == FIRST_PORT && !secure ? "" : " --cluster " + directory;
    String curl =
        secure
            ? "--cacert %s https://%s/ready"
                .formatted(directory.resolve(ClusterDirectory.AUTHORITY_FILE), first)
            : "http://%s/v1/node".formatted(first);
    out.printf(
        """

        The cluster is ready. In another terminal, try:
          %6$s status%1$s
          %6$s bench --cluster %2$s
          curl %3$s
        The dashboard is at %4$s://%5$s/
        Kill a node's process to see a failover. Ctrl-C stops the cluster and keeps its data.
        """,
        where, directory, curl, cluster.credentials().scheme(), first, PROGRAM);
  }

  /** Returns when no node is left. A node that ends stays down, as whoever killed it intends. */
  private void watch(LocalCluster cluster, PrintWriter out) throws InterruptedException {
    List<LocalNode> running = new ArrayList<>(cluster.nodes());
    while (!running.isEmpty()) {
      Thread.sleep(POLL);
      for (LocalNode node : List.copyOf(running)) {
        if (!node.isRunning() && !cluster.isClosed()) {
          running.remove(node);
          out.printf(
              "%s has stopped. To bring it back: %s node %s%n",
              node.name(), PROGRAM, directory.resolve(node.name()));
        }
      }
    }
  }
}
