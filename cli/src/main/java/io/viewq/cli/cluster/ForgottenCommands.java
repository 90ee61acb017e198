package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.ForgottenNodes;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.Nodes;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.Adoption;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.ForgottenPage.History;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Revocations;
import io.viewq.cluster.topology.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that decide about what a recovered directory has forgotten. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ForgottenCommands {
  private ForgottenCommands() {}

  abstract static class ForgottenCommand extends DirectoryCommand {
    @Option(names = "--dry-run", description = "Only say what would happen.")
    boolean dryRun;

    abstract void run(DirectoryClient directory, Nodes nodes, Topology present)
        throws IOException, InterruptedException;

    @Override
    final void run(DirectoryClient directory) throws IOException, InterruptedException {
      reached.requireNoTunnel("It must ask the forgotten nodes");
      try (Nodes nodes = Nodes.of(reached)) {
        run(directory, nodes, MapCommands.newest(directory));
      }
    }

    /** Returns the page of each node, and changes nothing unless all answer. */
    static Map<Address, ForgottenPage> ask(Nodes nodes, List<String> named) {
      List<Address> addresses = named.stream().map(ForgottenCommand::parse).toList();
      Map<Address, ForgottenPage> pages = nodes.forgottenAt(addresses);
      List<Address> silent = addresses.stream().filter(it -> !pages.containsKey(it)).toList();
      if (!silent.isEmpty()) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "no node of this cluster and release answers at %s. Start it, and see 'viewq status'"
                .formatted(silent));
      }
      return pages;
    }

    private static Address parse(String address) {
      try {
        return Address.parse(address);
      } catch (ConfigException e) {
        throw new CommandException(
            ExitCode.USAGE,
            "%s. Give the address that 'viewq status' shows, since two nodes may have one name"
                .formatted(e.getMessage()));
      }
    }
  }

  @Command(
      name = "adopt",
      description =
          "Takes back the sites, moves and nodes that a recovered directory has forgotten.")
  static final class AdoptCommand extends ForgottenCommand {
    @Parameters(
        paramLabel = "ADDRESS",
        description = "A node that knows them, as 'viewq status' shows.")
    private String address;

    @Override
    void run(DirectoryClient directory, Nodes nodes, Topology present)
        throws IOException, InterruptedException {
      Map<Address, ForgottenPage> pages = ask(nodes, List.of(address));
      ForgottenPage page = pages.values().iterator().next();
      if (page.histories().isEmpty()) {
        conclude(
            present,
            "The directory has all that %s knows. Nothing was changed.".formatted(page.node()));
        return;
      }
      Topology older =
          ForgottenNodes.find(nodes, List.copyOf(pages.keySet()))
              .latestOf(page.histories().getFirst())
              .map();
      History history = requireAdoptable(present, older, page);
      String outcome = String.join(", ", history.grants()) + "." + cost(history);
      if (dryRun) {
        conclude(present, "The cluster would take back %s Nothing was changed.".formatted(outcome));
        return;
      }
      List<String> revoked = Revocations.missingFrom(present.revoked(), older.revoked());
      MapPage made =
          commit(directory, Proposal.of(MapChange.Adopt.of(older.withRevoked(revoked), present)));
      var _ = requireAdoptable(made.map(), older, page); // Another change may have come first.
      updateFiles(made);
      conclude(
          made.map(),
          history.grants().isEmpty()
              ? "That has been adopted before."
              : "The cluster has taken back " + outcome);
    }

    private static History requireAdoptable(Topology present, Topology older, ForgottenPage page) {
      History history = History.of(present, older);
      String obstacle = history.obstacle();
      if (history.grants().isEmpty()
          && page.fenced()
          && !present.lists(page.node(), page.histories().getFirst().map())) {
        obstacle =
            "the cluster has removed %s, or given its name to another node".formatted(page.node());
      }
      if (!obstacle.isEmpty()) {
        throw new CommandException(
            ExitCode.REFUSED,
            "that cannot be adopted, since %s. 'viewq cluster discard' gives it up, and saves its tasks for import"
                .formatted(obstacle));
      }
      return history;
    }

    private static String cost(History history) {
      return history.secondOwners().isEmpty()
          ? ""
          : " Any tasks that groups %s have in those zones go to files, which 'viewq status' then names. Robots may be carrying those out, so the adopted groups end their sessions, and give no task out until you have checked the floor and run 'viewq resume'."
              .formatted(history.secondOwners());
    }
  }

  @Command(
      name = "discard",
      description =
          "Gives up what a recovered directory has forgotten. Fenced nodes save their tasks, and stop.")
  static final class DiscardCommand extends ForgottenCommand {
    /**
     * What --json prints of a node.
     *
     * @param stopped whether it was fenced, and so sets its data aside at its next start
     * @param member whether it then joins the cluster, empty
     */
    record Discarded(
        String node, String address, boolean stopped, boolean member, List<String> taskFiles) {}

    record Result(boolean changed, List<Discarded> nodes) {}

    @Parameters(
        paramLabel = "ADDRESS",
        arity = "1..*",
        description = "A node, as 'viewq status' shows.")
    private List<String> addresses;

    @Option(
        names = "--without-last-tasks",
        description =
            "Go on though a forgotten group has no majority, so that its files may lack its last tasks.")
    private boolean waivesLastTasks;

    @Override
    void run(DirectoryClient directory, Nodes nodes, Topology present)
        throws IOException, InterruptedException {
      Map<Address, ForgottenPage> pages = ask(nodes, addresses);
      pages.values().removeIf(page -> page.histories().isEmpty());
      requireGroupsServeWithout(List.copyOf(pages.values()), nodes, present);
      pages.values().forEach(this::requireAllTasks);
      if (!dryRun && !pages.isEmpty()) {
        updateFiles(commit(directory, keepingRevocations(List.copyOf(pages.values()), present)));
      }
      List<Discarded> done = new ArrayList<>();
      pages.forEach(
          (address, page) ->
              done.add(
                  new Discarded(
                      page.node().toString(),
                      address.toString(),
                      page.fenced(),
                      isMember(page, present),
                      dryRun ? List.of() : nodes.discardAt(address))));
      output.print(new Result(!dryRun && !done.isEmpty(), done), out -> print(out, done));
    }

    /** A fenced node loses its replicas of all groups, not only of the forgotten ones. */
    private static void requireGroupsServeWithout(
        List<ForgottenPage> pages, Nodes nodes, Topology present) {
      List<Integer> lackingMajority =
          nodes.surveyPastRefusals().groups().stream()
              .filter(it -> 2 * it.ready().size() <= present.replicasOf(it.group()).size())
              .map(Health.Group::group)
              .toList();
      for (ForgottenPage page : pages.stream().filter(ForgottenPage::fenced).toList()) {
        List<Integer> needy =
            new Adoption(present, page.histories().getFirst().map())
                .groupsThatMayNeed(page.node()).stream().filter(lackingMajority::contains).toList();
        if (!needy.isEmpty()) {
          throw new CommandException(
              ExitCode.REFUSED,
              "groups %s do not serve without %s, whose data would be set aside. Start their other nodes, or use 'viewq cluster adopt'"
                  .formatted(needy, page.node()));
        }
      }
    }

    private void requireAllTasks(ForgottenPage page) {
      if (!page.stalled().isEmpty() && !waivesLastTasks) {
        throw new CommandException(
            ExitCode.REFUSED,
            "the forgotten groups %s have no majority, so %s may not have applied their last tasks, and could not save those for import. Start their other nodes, or add --without-last-tasks"
                .formatted(page.stalled(), page.node()));
      }
    }

    /** A revocation holds whichever history is kept. */
    private static Proposal keepingRevocations(List<ForgottenPage> pages, Topology present) {
      List<String> known =
          pages.stream()
              .flatMap(page -> page.histories().stream())
              .flatMap(history -> history.map().revoked().stream())
              .toList();
      return Proposal.of(
          new MapChange.Remind(
              present.withRevoked(Revocations.missingFrom(present.revoked(), known))));
    }

    private static boolean isMember(ForgottenPage page, Topology present) {
      return !page.fenced() || present.lists(page.node(), page.histories().getFirst().map());
    }

    private void print(PrintWriter out, List<Discarded> done) {
      for (Discarded node : done) {
        out.printf("%s at %s %s%n", node.node(), node.address(), fateOf(node));
        node.taskFiles().forEach(file -> out.println("  " + file));
      }
      if (dryRun || done.isEmpty()) {
        out.println("Nothing was changed.");
      } else if (done.stream().anyMatch(node -> !node.taskFiles().isEmpty())) {
        out.println(
            "Those files, in each node's data directory, have confirmed tasks that are in no queue. See \"Tasks of a second owner\" in docs/operating/recovery.md.");
      }
    }

    private String fateOf(Discarded node) {
      if (!node.stopped()) {
        return (dryRun ? "would drop" : "has dropped") + " its forgotten map, and goes on.";
      }
      return (dryRun ? "would save its tasks, and stop. " : "has saved its tasks, and stops. ")
          + (node.member()
              ? "Started again, it sets its data aside and copies its groups."
              : "It is no part of the cluster, so keep it stopped.");
    }
  }
}
