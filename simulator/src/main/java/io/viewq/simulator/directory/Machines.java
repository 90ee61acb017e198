package io.viewq.simulator.directory;

import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Network;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.core.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** A run's machines, and which of them can reach each other. The operator is on side 0. */
final class Machines {
  private static final int POLL_MILLIS = 100;
  private static final int ANSWER_MILLIS = 5_000;

  final World world;

  private final Cluster cluster;
  private final Map<Node, Integer> sides = new HashMap<>();
  private int lastSide;

  Machines(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  Network network() {
    return cluster.network();
  }

  List<Node> installed() {
    return cluster.nodes().stream().filter(Node::hasFiles).toList();
  }

  List<Node> unused() {
    return cluster.nodes().stream().filter(node -> !node.hasFiles()).toList();
  }

  List<RunningNode> running() {
    return cluster.nodes().stream().flatMap(node -> node.running().stream()).toList();
  }

  /** Returns the running ones that the operator can reach. */
  List<RunningNode> inReach() {
    return running().stream().filter(node -> sideOf(node.machine()) == 0).toList();
  }

  int sideOf(Node machine) {
    return sides.getOrDefault(machine, 0);
  }

  /** Puts those machines on a side of their own, until {@link #reunite}. */
  void cutOff(List<Node> machines) {
    int side = ++lastSide;
    machines.forEach(machine -> sides.put(machine, side));
    for (Node inside : machines) {
      for (Node outside : cluster.nodes()) {
        if (sideOf(outside) != side) {
          cluster.network().cut(inside.id(), outside.id());
          cluster.network().cut(outside.id(), inside.id());
        }
      }
    }
    world.trace().print("all", () -> "CUT OFF " + machines.stream().map(Node::id).toList());
  }

  void reunite() {
    world.trace().print("all", () -> "REUNITED");
    sides.clear();
    cluster.network().mendAll();
  }

  void runFor(long millis) {
    world.scheduler().runFor(millis);
  }

  /** Returns a node's answer, unless its process ends first. */
  <T> Optional<T> answer(CompletableFuture<T> asked) {
    return world.scheduler().runUntil(asked::isDone, ANSWER_MILLIS)
        ? Optional.of(asked.join())
        : Optional.empty();
  }

  /** Returns whether the condition came to hold in that time. Testing it may take time too. */
  boolean poll(long limitMillis, BooleanSupplier condition) {
    long endMillis = world.scheduler().nowMillis() + limitMillis;
    while (!condition.getAsBoolean()) {
      if (world.scheduler().nowMillis() > endMillis) {
        return false;
      }
      runFor(POLL_MILLIS);
    }
    return true;
  }

  void await(String expectation, long limitMillis, BooleanSupplier condition) {
    if (!poll(limitMillis, condition)) {
      throw CheckFailure.timeout(expectation, describe());
    }
  }

  private String describe() {
    return running().stream().map(this::describe).collect(Collectors.joining());
  }

  private String describe(RunningNode node) {
    return "\n  %s as %s, with map %d:%s"
        .formatted(
            node.machine().id(),
            node.config().self(),
            node.map().version(),
            answer(node.replicas()).orElse(List.of()).stream()
                .map(it -> "\n    %d: %s".formatted(it.group(), it.status()))
                .collect(Collectors.joining()));
  }
}
