package io.viewq.cli.cluster;

import io.viewq.fleet.cluster.DirectoryClient;
import io.viewq.group.NodeId;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.MapPage;
import io.viewq.server.topology.TopologyJson;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The changes that bring no new node, and so can be watched to their end. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class MoveCommands {
  private MoveCommands() {}

  abstract static class MoveCommand extends ChangeCommand {
    @Option(names = "--no-wait", description = "Return at once. The moves go on by themselves.")
    private boolean returnsAtOnce;

    /** Says what has been achieved once all has moved. */
    String achievement() {
      return MapText.SETTLED;
    }

    @Override
    void follow(DirectoryClient directory, MapPage made) throws IOException, InterruptedException {
      if (returnsAtOnce) {
        conclude(made.map(), MapText.progress(made.map()));
      } else {
        conclude(awaitSettled(directory, made.map().version()), achievement());
      }
    }
  }

  abstract static class NodesCommand extends MoveCommand {
    @Parameters(paramLabel = "NODE", arity = "1..*", description = "A name such as n3.")
    private List<String> names;

    List<NodeId> nodes() {
      return names.stream().map(TopologyJson::node).toList();
    }

    String names() {
      return String.join(", ", names);
    }
  }

  @Command(name = "drain", description = "Moves all replicas off nodes, which stay in the cluster.")
  static final class DrainCommand extends NodesCommand {
    @Override
    Change change() {
      return new Change.Drain(nodes());
    }

    @Override
    String achievement() {
      return "No group needs %s now.".formatted(names());
    }
  }

  @Command(name = "undrain", description = "Gives nodes their share of the replicas again.")
  static final class UndrainCommand extends NodesCommand {
    @Override
    Change change() {
      return new Change.Undrain(nodes());
    }
  }

  @Command(
      name = "remove",
      description = "Moves all replicas off nodes, dead or alive, and forgets the nodes.")
  static final class RemoveCommand extends NodesCommand {
    @Override
    Change change() {
      return new Change.Remove(nodes());
    }

    @Override
    String achievement() {
      return "Removed %s. Stop a removed node, and delete its directory and its data."
          .formatted(names());
    }
  }

  @Command(
      name = "rebalance",
      description = "Spreads the replicas as evenly as the racks allow, however many must move.")
  static final class RebalanceCommand extends MoveCommand {
    @Override
    Change change() {
      return new Change.Rebalance();
    }
  }
}
