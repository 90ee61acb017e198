package io.viewq.cli.cluster;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.FileErrors;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.connect.Reached;
import io.viewq.admin.map.Layout;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.cli.text.Output;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.node.directory.MapSeed;
import io.viewq.protocol.wire.ClusterMap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Mixin;

/** A command that deals with a cluster's directory. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
abstract class DirectoryCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  static final Duration POLL = Duration.ofMillis(500);

  /** Progress is shown at most this often, and at least ten times less often. */
  private static final Duration LINE_INTERVAL = Duration.ofSeconds(2);

  /** So many are asked with each line whether they refuse groups. Those that do stay among them. */
  private static final int NEWCOMERS_ASKED = 3;

  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  /** The cluster as it was when the command began. */
  Reached reached;

  private boolean hasChanged;

  abstract void run(DirectoryClient directory) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    reached = cluster.reach(output);
    try (DirectoryClient directory =
        new DirectoryClient(addresses(reached), reached.credentials(), PATIENCE)) {
      run(directory);
      return ExitCode.OK.number();
    } catch (DirectoryClient.Refusal e) {
      if (hasChanged) {
        throw new CommandException(
            ExitCode.FAILED,
            "the change has been made and goes on, but 'viewq cluster wait' must show the rest: "
                + e.getMessage());
      }
      throw new CommandException(
          e.isDenial() ? ExitCode.DENIED : ExitCode.REFUSED, String.valueOf(e.getMessage()));
    } catch (ClusterException e) {
      throw new CommandException(
          ExitCode.UNAVAILABLE, e.getMessage() + "; see 'viewq cluster show'");
    }
  }

  /** Prints a map as the command's result, or for a person those words about it. */
  void conclude(Topology map, String words) {
    output.print(Layout.of(map), out -> out.println(words));
  }

  /** From now on, no failure may say that nothing changed. */
  void noteChange() {
    hasChanged = true;
  }

  MapPage commit(DirectoryClient directory, Proposal proposal)
      throws IOException, InterruptedException {
    try {
      MapPage made = directory.propose(proposal);
      noteChange();
      return made;
    } catch (ClusterException e) {
      throw new CommandException(
          ExitCode.OUTCOME_UNKNOWN,
          e.getMessage()
              + ", and may yet make the change. See 'viewq cluster show'; it is safe to run this again");
    }
  }

  /**
   * Brings the directory of {@code --cluster}, if there is one, up to date with a map. The change
   * has been made by then, so a file that cannot be written fails neither it nor the other files.
   */
  void updateFiles(MapPage page) {
    updateMaps(page);
    cluster.directory().ifPresent(files -> updateClientFile(files, page));
  }

  /**
   * Does that for the nodes' maps alone. A host that is installed afresh from these files must not
   * take the cluster for a new one, or a revoked token for a good one.
   */
  void updateMaps(MapPage page) {
    Path files = cluster.directory().orElse(null);
    if (files == null) {
      return;
    }
    try {
      for (NodeId node : ClusterDirectory.nodesIn(files)) {
        renew(new MapSeed(files.resolve(node.toString()), page.settings().clusterId()), page.map());
      }
    } catch (IOException e) {
      warnOfOutdated(files.toString(), e);
    }
  }

  private void updateClientFile(Path files, MapPage page) {
    try {
      if (!ClusterDirectory.listNodes(
          files, page.reachable().stream().map(Member::address).toList())) {
        output.warn("'nodes' in client.toml has been edited, so keep it current yourself");
      }
    } catch (IOException e) {
      warnOfOutdated(files.resolve(ClusterDirectory.CLIENT_FILE).toString(), e);
    }
  }

  private void renew(MapSeed seed, Topology map) {
    try {
      // Another command, or a node that runs in this very directory, may have got there first.
      if (!seed.isNewerThan(map)) {
        seed.write(map);
      }
    } catch (IOException e) {
      warnOfOutdated(seed.toString(), e);
    }
  }

  private void warnOfOutdated(String path, IOException failure) {
    output.warn(
        "cannot bring %s up to date (%s); allow that, and run this again"
            .formatted(path, FileErrors.describe(failure)));
  }

  /** Shows the moves' progress, from that version of the map on, until all are over. */
  Topology awaitSettled(DirectoryClient directory, long version)
      throws IOException, InterruptedException {
    return awaitSettled(directory, version, Topology::isSettled);
  }

  /** The same, until those that matter are over. */
  Topology awaitSettled(DirectoryClient directory, long version, Predicate<Topology> isOver)
      throws IOException, InterruptedException {
    MapPage page = directory.map(version);
    String shown = "";
    Instant shownAt = Instant.MIN;
    while (!isOver.test(page.map())) {
      String line = MapText.progress(page.map());
      Duration due = line.equals(shown) ? LINE_INTERVAL.multipliedBy(10) : LINE_INTERVAL;
      if (Instant.now().isAfter(shownAt.plus(due))) {
        output.progress().println(line);
        if (reached.tunnel().isEmpty()) {
          showObstacles(directory, page.map());
        }
        shown = line;
        shownAt = Instant.now();
      }
      Thread.sleep(POLL);
      page = directory.map(page.map().version());
    }
    if (page.map().differsFromFirst()) {
      updateFiles(page); // The nodes that were leaving have gone now.
    } else if (!page.map().revoked().isEmpty()) {
      updateMaps(page);
    }
    return page.map();
  }

  private void showObstacles(DirectoryClient directory, Topology map)
      throws IOException, InterruptedException {
    List<Member> newcomers =
        map.groups().stream()
            .filter(group -> group.target().size() == 1)
            .flatMap(group -> group.arriving().stream())
            .distinct()
            .limit(NEWCOMERS_ASKED)
            .flatMap(node -> map.find(node).stream())
            .toList();
    for (Member newcomer : newcomers) {
      directory
          .arrivalObstacleAt(newcomer.address())
          .ifPresent(why -> output.progress().println(Terminal.escape(why) + "."));
    }
  }

  /** Returns the node that answers first, and then all others, since that one may be leaving. */
  private static List<Address> addresses(Reached reached) {
    if (reached.tunnel().isPresent()) {
      return List.of(reached.contact());
    }
    ClusterMap map = reached.map();
    return map.getNodesList().stream()
        .sorted(Comparator.comparing(node -> node.getNumber() != map.getNode()))
        .map(node -> new Address(node.getHost(), node.getPort()))
        .toList();
  }
}
