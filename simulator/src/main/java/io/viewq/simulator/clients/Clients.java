package io.viewq.simulator.clients;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Request;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Observation.Requested;
import io.viewq.simulator.observe.Operation;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The clients' way into the cluster: it numbers operations and carries their copies. */
public final class Clients {
  private static final int STRAY_MILLIS = 8_000;
  private static final double OLD_MAP_RATE = 0.1;

  final World world;
  final Cluster cluster;
  final Dice dice;
  final List<Settler> settlers = new ArrayList<>();
  final List<Webhook> webhooks = new ArrayList<>();
  private Habits habits;
  private int operations;
  private int attempts;
  private int undecided;

  public Clients(World world, Cluster cluster, Habits habits) {
    this.world = world;
    this.cluster = cluster;
    this.dice = world.newDice();
    this.habits = habits;
  }

  Habits habits() {
    return habits;
  }

  /** Stops the losses and the whims, so that every operation can finish. */
  public void calm() {
    habits = Habits.PLAIN;
  }

  /** Returns how many operations have had no final answer. */
  public int undecided() {
    return undecided;
  }

  /** Has a client begin to use a zone whose group may be about to change. */
  public Settler settle(String zone) {
    settlers.add(new Settler(this, zone));
    return settlers.getLast();
  }

  void noteBegun() {
    undecided++;
  }

  void noteEnded() {
    undecided--;
  }

  /** Begins an operation, and keeps at it until it is decided, trying that node first. */
  public Call call(Request request, NodeId node) {
    Call call = new Call(this, number(request), node);
    undecided++;
    call.whenDecided(_ -> undecided--);
    call.send();
    return call;
  }

  /** Makes a request an operation, of which nothing has been sent yet. */
  public Operation number(Request request) {
    return new Operation(operations++, cluster.registry().firstGroupOf(request.getZone()), request);
  }

  private int groupOf(String zone) {
    return cluster.registry().groupOf(zone);
  }

  List<NodeId> replicasOf(String zone) {
    return cluster.replicas(groupOf(zone));
  }

  /** Picks one of the zone's replicas or, like a client with an old map, now and then any node. */
  NodeId anyNode(String zone) {
    return dice.pick(dice.chance(OLD_MAP_RATE) ? cluster.setup().nodes() : replicasOf(zone));
  }

  /** Sends one copy of an operation over a connection of its own. */
  public Connection send(
      Operation operation, NodeId node, boolean resolving, Consumer<Answered> listener) {
    Attempt attempt = new Attempt(attempts++, operation, node, resolving);
    Connection connection = new Connection(this, attempt, listener);
    world.report(new Requested(attempt));
    ValidRequest request = validate(attempt.request());
    Runnable arrive = () -> connection.arrive(request);
    if (dice.chance(habits.strayRate())) {
      world.scheduler().afterMillis(dice.spread(10, STRAY_MILLIS), arrive);
    } else {
      carry(arrive);
    }
    return connection;
  }

  /** Takes something across the clients' network, unless it is lost. */
  void carry(Runnable arrive) {
    if (!dice.chance(habits.lossRate())) {
      world.scheduler().afterMicros(dice.between(100, 2_000), arrive);
    }
  }

  static ValidRequest validate(Request request) {
    try {
      return ValidRequest.of(request);
    } catch (InvalidRequestException e) {
      throw new IllegalArgumentException("a simulated client built an invalid request", e);
    }
  }
}
