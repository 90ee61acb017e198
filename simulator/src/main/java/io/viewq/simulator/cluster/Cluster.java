package io.viewq.simulator.cluster;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Narrator;
import io.viewq.simulator.observe.ReplicaId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The nodes of one run and the network between them. */
public final class Cluster {
  final World world;
  final ClusterConfig config;
  private final Setup setup;
  private final Network network;
  private final Registry registry;
  private final List<Node> nodes;
  private int lives;

  public Cluster(World world, Setup setup) {
    this.world = world;
    this.setup = setup;
    config = setup.config();
    network = new Network(this);
    registry =
        setup.sites().isEmpty()
            ? new WishedRegistry(setup, config, world)
            : new EditedRegistry(setup, config, world);
    nodes = setup.nodes().stream().map(id -> new Node(this, id)).toList();
  }

  public Setup setup() {
    return setup;
  }

  public Network network() {
    return network;
  }

  public StandbyWatch standbys() {
    return new StandbyWatch(this);
  }

  public Registry registry() {
    return registry;
  }

  /** Returns the nodes that have a seat in the group, by the registry, in ascending order. */
  public List<NodeId> replicas(int group) {
    return registry.of(group).lineup().replicas().stream().sorted().toList();
  }

  public int anyGroup(Dice dice) {
    return registry.groups().get(dice.between(0, registry.groups().size() - 1));
  }

  public List<Node> nodes() {
    return nodes;
  }

  public Node node(NodeId id) {
    return nodes.get(id.number() - 1);
  }

  Node nodeAt(Address address) {
    return nodes.stream().filter(node -> node.address().equals(address)).findFirst().orElseThrow();
  }

  /** Returns the running node that calls itself the group's sequencer in the newest view. */
  public Optional<Node> sequencer(int group) {
    return nodes.stream()
        .filter(node -> node.status(group).role() == Status.Role.SEQUENCER)
        .max(Comparator.comparingLong(node -> node.view(group).map(View::id).orElse(0L)));
  }

  /** Whether each group is where it is wanted and nowhere else, all ready in one full view. */
  public boolean isWhole() {
    return registry.groups().stream().allMatch(this::isWhole) && registry.isAtRest();
  }

  private boolean isWhole(int group) {
    List<NodeId> replicas = replicas(group);
    Optional<View> view = node(replicas.getFirst()).view(group);
    Predicate<Node> isIn = node -> node.status(group).ready() && node.view(group).equals(view);
    return registry.of(group).isSettled()
        && view.filter(it -> it.members().equals(replicas)).isPresent()
        && nodes.stream()
            .allMatch(
                it ->
                    replicas.contains(it.id())
                        ? isIn.test(it)
                        : !it.holds(group) || standbys().groupsKeptBy(it.id()).contains(group));
  }

  /** Returns a line for each replica, saying where it stands. */
  public String describe() {
    StringBuilder text = new StringBuilder();
    for (int group : registry.groups()) {
      text.append("\n  ").append(registry.of(group));
      for (Node node : nodes) {
        text.append(
            "\n  %s: %s; view %s"
                .formatted(
                    new ReplicaId(node.id(), group),
                    node.isRunning() ? Narrator.describe(node.status(group)) : "down",
                    node.view(group).map(Narrator::describe).orElse("none")));
      }
    }
    for (Node node : nodes) {
      for (int group : standbys().groupsKeptBy(node.id())) {
        text.append(
            "\n  copy %s: %s"
                .formatted(new ReplicaId(node.id(), group), standbys().stateOf(node.id(), group)));
      }
    }
    return text.toString();
  }

  int nextLife() {
    return ++lives;
  }
}
