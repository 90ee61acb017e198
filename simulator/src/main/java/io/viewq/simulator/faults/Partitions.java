package io.viewq.simulator.faults;

import io.viewq.group.NodeId;
import io.viewq.simulator.core.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Draws the links that a partition cuts. */
final class Partitions {
  /** One direction between two nodes. */
  record Cut(NodeId from, NodeId to) {
    @Override
    public String toString() {
      return from + ">" + to;
    }
  }

  private final Dice dice;
  private final List<NodeId> nodes;
  private final List<Cut> all = new ArrayList<>();

  Partitions(Dice dice, List<NodeId> nodes) {
    this.dice = dice;
    this.nodes = nodes;
    for (NodeId from : nodes) {
      nodes.stream().filter(to -> !to.equals(from)).forEach(to -> all.add(new Cut(from, to)));
    }
  }

  /** Leaves the node in a minority, usually the largest possible. */
  List<Cut> split(NodeId node) {
    List<NodeId> side = new ArrayList<>(dice.pick(Math.max(0, nodes.size() / 2 - 1), nodes));
    side.add(node);
    return around(side);
  }

  List<Cut> around(List<NodeId> side) {
    return where(cut -> side.contains(cut.from) != side.contains(cut.to));
  }

  List<Cut> isolate(NodeId node) {
    return where(cut -> cut.from.equals(node) || cut.to.equals(node));
  }

  /** Makes a node, and perhaps a companion, either deaf or mute to the rest. */
  List<Cut> oneWay(NodeId node) {
    List<NodeId> side = List.of(node, dice.chance(0.3) ? dice.pick(nodes) : node);
    boolean deaf = dice.chance(0.5);
    return where(cut -> side.contains(cut.to) == deaf && side.contains(cut.from) != deaf);
  }

  /** Leaves a star around the node, or breaks one of its links, or breaks links at random. */
  List<Cut> partial(NodeId node) {
    NodeId other = dice.pick(nodes);
    return switch (dice.between(0, 2)) {
      case 0 -> where(cut -> !cut.from.equals(node) && !cut.to.equals(node));
      case 1 -> where(cut -> cut.equals(new Cut(node, other)) || cut.equals(new Cut(other, node)));
      default -> where(_ -> dice.chance(0.3));
    };
  }

  private List<Cut> where(Predicate<Cut> test) {
    return all.stream().filter(test).toList();
  }
}
