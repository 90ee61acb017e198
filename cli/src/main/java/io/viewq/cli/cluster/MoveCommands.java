package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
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

    /** Says what has been achieved, given the map in which all has moved. */
    String achievement(Topology settled) {
      return MapText.settled(settled);
    }

    @Override
    void follow(DirectoryClient directory, MapPage made) throws IOException, InterruptedException {
      if (returnsAtOnce) {
        conclude(made.map(), MapText.progress(made.map()));
      } else {
        Topology settled = awaitSettled(directory, made.map().version());
        conclude(settled, achievement(settled));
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

    /** The moves also end if somebody takes the change back, and the nodes then keep their data. */
    void requireNone(Predicate<NodeId> isStillNeeded) {
      List<NodeId> needed = nodes().stream().filter(isStillNeeded).toList();
      if (!needed.isEmpty()) {
        throw new CommandException(
            ExitCode.REFUSED,
            "a later change has kept %s in use; see 'viewq cluster show'".formatted(needed));
      }
    }
  }

  @Command(name = "drain", description = "Moves all replicas off nodes, which stay in the cluster.")
  static final class DrainCommand extends NodesCommand {
    @Override
    MapChange change() {
      return new MapChange.Drain(nodes());
    }

    @Override
    String achievement(Topology settled) {
      requireNone(node -> settled.find(node).filter(Member::takesReplicas).isPresent());
      return "No group needs %s now.".formatted(names()) + MapText.oldDataIn(settled);
    }
  }

  @Command(name = "undrain", description = "Gives nodes their share of the replicas again.")
  static final class UndrainCommand extends NodesCommand {
    @Override
    MapChange change() {
      return new MapChange.Undrain(nodes());
    }
  }

  @Command(
      name = "remove",
      description = "Moves all replicas off nodes, dead or alive, and forgets the nodes.")
  static final class RemoveCommand extends NodesCommand {
    @Override
    MapChange change() {
      return new MapChange.Remove(nodes());
    }

    @Override
    String achievement(Topology settled) {
      requireNone(
          node -> settled.find(node).filter(it -> it.state() != Member.State.LEAVING).isPresent());
      if (nodes().stream().anyMatch(node -> settled.find(node).isPresent())) {
        return "No group needs %s now.".formatted(names()) + MapText.oldDataIn(settled);
      }
      return "Removed %s. Stop a removed node, and delete its directory and its data."
          .formatted(names());
    }
  }

  @Command(
      name = "rebalance",
      description = "Spreads the replicas as evenly as the racks allow, however many must move.")
  static final class RebalanceCommand extends MoveCommand {
    @Override
    MapChange change() {
      return new MapChange.Rebalance();
    }
  }
}
