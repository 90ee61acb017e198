package io.viewq.lab.faults;

import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.MapChange;
import io.viewq.group.NodeId;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Changes a local cluster's nodes just before each fault, so that the fault strikes moving
 * replicas. A new node gets the address of one that has gone, so the fleet's list of addresses
 * stays true.
 */
final class NodeChanges {
  /** Two more than a group has replicas. */
  static final int NODES = 7;

  private final LocalCluster cluster;
  private final FaultInjector saboteur;
  private final SplittableRandom dice;
  private final Consumer<String> announce;
  private List<LocalNode> drained = List.of();
  private List<LocalNode> leaving = List.of();
  private List<Address> vacant = List.of();

  NodeChanges(
      LocalCluster cluster,
      FaultInjector saboteur,
      SplittableRandom dice,
      Consumer<String> announce) {
    this.cluster = cluster;
    this.saboteur = saboteur;
    this.dice = dice;
    this.announce = announce;
  }

  /**
   * Begins a change that goes with the fault: it empties nodes, or fills those that the last
   * emptied.
   *
   * @return whether a node has come or gone
   */
  boolean begin(FaultKind coming) throws IOException, InterruptedException {
    List<LocalNode> before = List.copyOf(cluster.nodes());
    if (!refill()) {
      List<LocalNode> nodes = new ArrayList<>(before);
      Collections.shuffle(nodes, dice);
      List<LocalNode> chosen = List.copyOf(nodes.subList(0, dice.nextInt(1, 3)));
      // A dead node is one lost disk already.
      switch (dice.nextInt(coming.harm == FaultKind.Harm.DISK ? 2 : 3)) {
        case 0 -> drain(chosen);
        case 1 -> remove(chosen);
        default -> replaceDead(chosen.getFirst());
      }
    }
    return !before.equals(cluster.nodes());
  }

  /** Waits for the moves to end, and stops the nodes that have been removed. */
  void finish(Duration limit) throws IOException, InterruptedException {
    awaitSettled(cluster, saboteur, limit);
    for (LocalNode node : leaving) {
      cluster.reshaper().discard(node);
    }
    leaving = List.of();
  }

  static void awaitSettled(LocalCluster cluster, FaultInjector saboteur, Duration limit)
      throws IOException, InterruptedException {
    Stage.await(
        "the moves and splits to end",
        limit,
        () -> {
          saboteur.requireNoneFailed();
          return cluster.reshaper().isSettled();
        });
  }

  /** Undoes the last drain or removal, and returns whether there was one. */
  boolean refill() throws IOException, InterruptedException {
    if (!drained.isEmpty()) {
      announce.accept("undrain: " + ids(drained));
      cluster.reshaper().change(new MapChange.Undrain(ids(drained)));
      drained = List.of();
    } else if (!vacant.isEmpty()) {
      announce.accept("add: " + vacant);
      welcome(
          new MapChange.Add(
              vacant.stream().map(address -> new MapChange.Newcomer(address, "")).toList()));
      vacant = List.of();
    } else {
      return false;
    }
    return true;
  }

  private void drain(List<LocalNode> nodes) throws IOException, InterruptedException {
    announce.accept("drain: " + ids(nodes));
    cluster.reshaper().change(new MapChange.Drain(ids(nodes)));
    drained = nodes;
  }

  private void remove(List<LocalNode> nodes) throws IOException, InterruptedException {
    announce.accept("remove: " + ids(nodes));
    nodes.forEach(saboteur::excuse);
    cluster.reshaper().change(new MapChange.Remove(ids(nodes)));
    leaving = nodes;
    vacant = nodes.stream().map(LocalNode::address).toList();
  }

  private void replaceDead(LocalNode node) throws IOException, InterruptedException {
    announce.accept("kill and replace: " + node.id());
    cluster.reshaper().discard(node);
    welcome(new MapChange.Replace(node.id(), node.address()));
  }

  private void welcome(MapChange change) throws IOException, InterruptedException {
    List<LocalNode> before = List.copyOf(cluster.nodes());
    cluster.reshaper().change(change);
    for (LocalNode node : cluster.nodes()) {
      if (!before.contains(node)) {
        node.start();
      }
    }
  }

  private static List<NodeId> ids(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::id).toList();
  }
}
