package io.viewq.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq standby}. */
@Command(
    name = "standby",
    description = "Keeps copies of a site's groups at another site, and has it serve there.",
    subcommands = {
      StandbyCommands.AddCommand.class,
      StandbyCommands.RemoveCommand.class,
      SwitchCommand.class,
      PromoteCommand.class,
      GapCommand.class,
      DiscardCommand.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class StandbyCommands {
  /** What {@code --json} prints. The standby is absent if the site has none. */
  private record Result(
      String site,
      boolean changed,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Settings standby) {}

  record Settings(String host, int mbit, List<String> keepers) {
    static @Nullable Settings in(Topology map, String site) {
      return Standbys.of(map, site)
          .map(
              it ->
                  new Settings(
                      it.host(), it.mbit(), it.nodes().stream().map(NodeId::toString).toList()))
          .orElse(null);
    }

    String inWords() {
      return "at %s, on %s, pulling at most %d Mbit/s"
          .formatted(host, String.join(", ", keepers), mbit);
    }
  }

  static void requireLevel(Topology map) {
    if (map.level() < Standby.LEVEL) {
      // A node of the release before would not understand the request.
      throw new CommandException(
          ExitCode.REFUSED,
          "standbys need level %d, and the cluster is at %d; run 'viewq cluster upgrade' first"
              .formatted(Standby.LEVEL, map.level()));
    }
  }

  static void requireSite(Topology map, String site) {
    if (map.site(site).filter(it -> !it.isRemoved()).isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED, "there is no site %s; 'viewq status' lists them".formatted(site));
    }
  }

  /** A command that changes one site's standby. */
  abstract static class Change extends DirectoryCommand {
    @Parameters(
        paramLabel = "SITE",
        converter = NotEmpty.class,
        description = "The site that is copied.")
    String site;

    @Option(names = "--dry-run", description = "Only say what would be done.")
    boolean dryRun;

    abstract Proposal proposal();

    /** Throws if the change, which the directory would make, should not be made. */
    void check(Topology before) throws InterruptedException {}

    abstract String describe(@Nullable Settings before, @Nullable Settings after);

    @Override
    final void run(DirectoryClient directory) throws IOException, InterruptedException {
      Topology before = MapCommands.newest(directory);
      Topology after = plan(directory, before).map();
      Settings old = Settings.in(before, site);
      boolean isNews = !Objects.equals(old, Settings.in(after, site));
      if (isNews) {
        check(before);
      }
      if (!dryRun) {
        MapPage made = commit(directory, proposal());
        updateMaps(made);
        after = made.map();
      }
      Settings now = Settings.in(after, site);
      String words = describe(old, now) + (dryRun || !isNews ? " Nothing was changed." : "");
      output.print(
          new Result(site, isNews && !dryRun, now), out -> out.println(Terminal.escape(words)));
    }

    private MapPage plan(DirectoryClient directory, Topology map)
        throws IOException, InterruptedException {
      requireLevel(map);
      return directory.propose(proposal().asDryRun());
    }
  }

  @Command(
      name = "add",
      description = "Has another site keep copies of a site's groups, or changes those settings.")
  static final class AddCommand extends Change {
    @Option(
        names = "--at",
        required = true,
        paramLabel = "HOST",
        converter = NotEmpty.class,
        description = "The site that keeps the copies.")
    private String host;

    @Option(
        names = "--mbit",
        required = true,
        paramLabel = "N",
        description =
            "The most that they pull, in megabits a second. Allow 60%% of the site's uplink.")
    private int mbit;

    @Option(
        names = "--replicas",
        paramLabel = "N",
        description =
            "How many of the host's nodes keep them. Default: as many as a group has replicas, or as before.")
    private Optional<Integer> replicas;

    @Override
    Proposal proposal() {
      if (replicas.filter(count -> count < 1).isPresent()) {
        throw CommandException.usage(
            "--replicas must be at least 1; 'viewq standby remove' deletes all copies");
      }
      return Proposal.of(new MapChange.AddStandby(site, host, mbit, replicas.orElse(0)));
    }

    @Override
    String describe(@Nullable Settings before, @Nullable Settings after) {
      String settings = requireNonNull(after).inWords();
      if (dryRun || after.equals(before)) {
        return "%s %s a standby %s."
            .formatted(site, after.equals(before) ? "has" : "would have", settings);
      }
      if (before == null) {
        return "%s has a standby %s. It is of use once 'viewq status' shows it as current."
            .formatted(site, settings);
      }
      return "The standby of %s is now %s.".formatted(site, settings)
          + (after.keepers().size() < before.keepers().size()
              ? " The other nodes delete their copies once those have all that they have."
              : "");
    }
  }

  @Command(name = "remove", description = "Deletes the copies of a site's groups.")
  static final class RemoveCommand extends Change {
    @Option(
        names = "--force",
        description =
            "Go ahead though the site is switching or not seen serving, and they may be its last.")
    private boolean force;

    @Override
    Proposal proposal() {
      return new Proposal(new MapChange.RemoveStandby(site), /* dryRun= */ false, force);
    }

    @Override
    void check(Topology before) {
      if (force && !Fences.keepsOldData(before, site)) {
        return;
      }
      List<Integer> copied = Standbys.groupsOf(before, site);
      try (Nodes nodes = Nodes.of(reached)) {
        List<Integer> waiting =
            nodes.surveyPastRefusals().waiting().stream()
                .map(Health.Group::group)
                .filter(copied::contains)
                .toList();
        if (force && waiting.isEmpty()) {
          throw new CommandException(
              ExitCode.REFUSED,
              "%s has been promoted and serves, and its old data is kept; see 'viewq standby gap %1$s', and run 'viewq standby discard %1$s' first"
                  .formatted(site));
        } else if (!force && !waiting.isEmpty()) {
          throw new CommandException(
              ExitCode.REFUSED,
              "%s is not seen serving its groups %s, so the standby may have their last copy. Take 'viewq backup DIR --site %1$s' first, and then give --force"
                  .formatted(site, Terminal.ranges(waiting)));
        }
      }
    }

    @Override
    String describe(@Nullable Settings before, @Nullable Settings after) {
      if (before == null) {
        return site + " has no standby.";
      }
      return "The copies of %s on %s %s deleted."
          .formatted(site, String.join(", ", before.keepers()), dryRun ? "would be" : "are being");
    }
  }
}
