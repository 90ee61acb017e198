package io.viewq.simulator.cluster;

import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Narrator;
import io.viewq.simulator.observe.ReplicaId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The nodes of one run and the network between them. */
public final class Cluster {
  final World world;
  private final Setup setup;
  private final Network network;
  private final List<Node> nodes;
  private int lives;

  public Cluster(World world, Setup setup) {
    this.world = world;
    this.setup = setup;
    network = new Network(this);
    nodes = setup.nodes().stream().map(id -> new Node(this, id)).toList();
  }

  public Setup setup() {
    return setup;
  }

  public Network network() {
    return network;
  }

  public List<Node> nodes() {
    return nodes;
  }

  public Node node(NodeId id) {
    return nodes.get(id.number() - 1);
  }

  /** Returns the running node that calls itself the group's sequencer in the newest view. */
  public Optional<Node> sequencer(int group) {
    return nodes.stream()
        .filter(node -> node.status(group).role() == Status.Role.SEQUENCER)
        .max(Comparator.comparingLong(node -> node.view(group).map(View::id).orElse(0L)));
  }

  /** Whether every replica is ready, in one view of its group that holds them all. */
  public boolean isWhole() {
    for (int group = 0; group < setup.groups(); group++) {
      if (!isWhole(group)) {
        return false;
      }
    }
    return true;
  }

  private boolean isWhole(int group) {
    Optional<View> view = nodes.getFirst().view(group);
    return view.filter(it -> it.members().size() == setup.size()).isPresent()
        && nodes.stream().allMatch(it -> it.status(group).ready() && it.view(group).equals(view));
  }

  /** Returns a line for each replica, saying where it stands. */
  public String describe() {
    StringBuilder text = new StringBuilder();
    for (int group = 0; group < setup.groups(); group++) {
      for (Node node : nodes) {
        text.append(
            "\n  %s: %s; view %s"
                .formatted(
                    new ReplicaId(node.id(), group),
                    node.isRunning() ? Narrator.describe(node.status(group)) : "down",
                    node.view(group).map(Narrator::describe).orElse("none")));
      }
    }
    return text.toString();
  }

  int nextLife() {
    return ++lives;
  }
}
