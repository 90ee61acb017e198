package io.viewq.cli.cluster;

import static io.viewq.admin.CommandException.usage;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.connect.Reached;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.HiddenNodes;
import io.viewq.admin.nodes.Nodes;
import io.viewq.cli.operate.LevelForRecovery;
import io.viewq.cluster.topology.Topology;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Option;

/** What the commands that give up a site's disks ask before they do so. */
final class SiteLoss {
  @Option(names = "--yes", description = "Accept the loss without being asked.")
  private boolean confirmed;

  /** Only a cluster below level 3 can need it, and the refusal then names it. */
  @Option(names = "--without-absent-groups", hidden = true)
  private boolean waivesAbsentGroups;

  /** Returns the groups that the plan takes from their nodes without a move. */
  static List<Integer> reseatedGroups(Topology before, Topology plan) {
    return before
        .dataGroups()
        .filter(it -> plan.group(it).leastEra() > before.group(it).leastEra())
        .boxed()
        .toList();
  }

  /** A site that only this command cannot reach must not pass for a dead one. */
  static Health survey(Reached reached) throws InterruptedException {
    reached.requireNoTunnel("It must ask the site's nodes whether they serve");
    try (Nodes nodes = Nodes.of(reached)) {
      Health health = nodes.surveyPastRefusals();
      HiddenNodes.requireNone(nodes, health);
      return health;
    }
  }

  /** Says what is at stake, gets the operator's word, and raises the level if that is needed. */
  void accept(String site, String risk, Health health, DirectoryClient directory, PrintWriter out)
      throws IOException, InterruptedException {
    LevelForRecovery level = new LevelForRecovery(health);
    level.explain(site, waivesAbsentGroups, out);
    out.println(risk);
    if (!confirmed) {
      out.print("Type the site's name to go on: ");
      out.flush();
      String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
      if (answer == null || !answer.strip().equals(site)) {
        throw usage("not confirmed, so nothing was changed");
      }
    }
    level.raise(directory);
  }
}
