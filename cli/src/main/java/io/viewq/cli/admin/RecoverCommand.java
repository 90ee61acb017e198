package io.viewq.cli.admin;

import static io.viewq.cli.CommandException.usage;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.cli.ClusterOptions;
import io.viewq.cli.CommandException;
import io.viewq.cli.ExitCode;
import io.viewq.cli.text.Output;
import io.viewq.cli.text.Terminal;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code viewq recover}. */
@Command(
    name = "recover",
    description = "Restarts waiting groups from the disks that are left, which can lose data.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RecoverCommand implements Callable<Integer> {
  private static final String RISK =
      """

      These groups cannot show that the disks they can reach hold all that was acknowledged.
      Bringing the missing nodes back, with their disks, ends the wait with nothing lost.
      So does restarting any node that has a wrong --data, or whose disk is not mounted.

      Recovering makes them go on from the newest log that they can reach. If a newer one is on a
      missing node, its operations are lost for good: completed tasks can come back, and a task
      that a device is carrying out can be given to a second one. Make sure first that the
      missing nodes are stopped, and not just cut off.
      """;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration TIME_TO_RESUME = Duration.ofSeconds(10);

  @Mixin private ClusterOptions cluster;
  @Mixin private Output output;

  @Option(names = "--yes", description = "Accept the risk without being asked.")
  private boolean confirmed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = output.progress();
    try (Nodes nodes = Nodes.of(cluster.reach(output))) {
      Health health = nodes.survey();
      if (health.waiting().isEmpty()) {
        String hint =
            health.directory().serves()
                ? ""
                : " For the directory, which does not, see 'viewq cluster recover'.";
        output.print(
            health,
            words ->
                words.println("Every zone's group serves, so there is nothing to recover." + hint));
        return ExitCode.OK.number();
      }
      HealthText.likeGroups(out, health.waiting());
      out.println(RISK);
      confirm(out);
      Health recovered = recover(nodes, out);
      output.print(recovered, words -> HealthText.summary(words, recovered));
      if (recovered.waiting().isEmpty()) {
        return ExitCode.OK.number();
      }
      HealthText.likeGroups(out, recovered.waiting());
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "recovery needs a majority of each group's nodes to be running, if only with empty"
              + " disks. Start more of them, and run this again.");
    }
  }

  private void confirm(PrintWriter out) throws IOException {
    if (!confirmed) {
      out.print("Type 'recover' to go on: ");
      out.flush();
      String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
      if (answer == null || !answer.strip().equals("recover")) {
        throw usage("not confirmed, so nothing was changed");
      }
    }
  }

  // One node at a time, since two that were vouched for at once would compete to lead the flush.
  private static Health recover(Nodes nodes, PrintWriter out) throws InterruptedException {
    for (NodeReport node : nodes.reports()) {
      List<Integer> vouched = node.answered() ? vouchAt(nodes, node, out) : List.of();
      if (!vouched.isEmpty()) {
        Health health = awaitServing(nodes, vouched);
        if (health.waiting().isEmpty()) {
          return health;
        }
      }
    }
    return nodes.survey();
  }

  private static List<Integer> vouchAt(Nodes nodes, NodeReport node, PrintWriter out) {
    try {
      List<Integer> groups = nodes.recover(node.address()).join();
      if (!groups.isEmpty()) {
        out.println(node.name() + " is recovering groups " + Terminal.ranges(groups) + ".");
      }
      return groups;
    } catch (CompletionException e) {
      Nodes.rethrowDenial(e);
      out.println(Terminal.escape(node.name() + " did not answer: " + Nodes.describe(e)));
      return List.of();
    }
  }

  private static Health awaitServing(Nodes nodes, List<Integer> groups)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIME_TO_RESUME.toNanos();
    while (true) {
      Thread.sleep(POLL_INTERVAL);
      Health health = nodes.survey();
      if (health.waiting().stream().noneMatch(group -> groups.contains(group.group()))
          || System.nanoTime() - deadlineNanos > 0) {
        return health;
      }
    }
  }
}
