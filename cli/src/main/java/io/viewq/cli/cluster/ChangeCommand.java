package io.viewq.cli.cluster;

import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.map.Layout;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Option;

/** A command that proposes one change of the cluster's nodes. */
abstract class ChangeCommand extends DirectoryCommand {
  @Option(names = "--dry-run", description = "Only show what would move.")
  private boolean dryRun;

  @Option(
      names = "--force",
      description =
          "Go ahead even if the failure of one rack or site could then stop a group, or if unheard nodes may have a site that is given up.")
  private boolean force;

  /** Reads what {@link #change} depends on. */
  void prepare(DirectoryClient directory) throws IOException, InterruptedException {}

  abstract MapChange change();

  /** Throws if the state of the cluster forbids that plan, also in a dry run. */
  void examine(MapPage plan) throws InterruptedException {}

  /** Throws unless {@link #follow} could do its part for that plan. */
  void rehearse(DirectoryClient directory, MapPage plan) throws IOException, InterruptedException {}

  /** Says what a dry run would do, beside moving replicas. */
  void describe(PrintWriter out, Topology plan) {}

  /** Does what is left once the directory has made the change. */
  abstract void follow(DirectoryClient directory, MapPage made)
      throws IOException, InterruptedException;

  @Override
  final void run(DirectoryClient directory) throws IOException, InterruptedException {
    prepare(directory);
    MapPage plan = directory.propose(new Proposal(change(), /* dryRun= */ true, force));
    examine(plan);
    if (dryRun) {
      output.print(
          Layout.of(plan.map()),
          out -> {
            MapText.nodes(out, plan.map());
            describe(out, plan.map());
            out.printf("%n%d replicas would move. Nothing was changed.%n", plan.map().movesLeft());
          });
      return;
    }
    rehearse(directory, plan);
    MapPage made = commit(directory, new Proposal(change(), /* dryRun= */ false, force));
    updateFiles(made);
    follow(directory, made);
  }
}
