package io.viewq.simulator;

import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.check.Checkers;
import io.viewq.simulator.clients.Audit;
import io.viewq.simulator.clients.Clients;
import io.viewq.simulator.clients.Habits;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Narrator;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import java.util.function.BooleanSupplier;

/** A cluster, its clients and the checkers: what a seeded run and a scripted one have in common. */
public final class Simulation {
  /** How long a healed cluster has to become whole, decide everything and fall quiet. */
  private static final int RECOVERY_MILLIS = 120_000;

  /** Longer than any message strays, and than a sequencer waits before it hands back. */
  private static final int QUIET_MILLIS = 15_000;

  private static final int POLL_MILLIS = 50;

  private final World world;
  private final Cluster cluster;
  private final Clients clients;
  private final Checkers checkers;
  private long lastViewMillis;
  private boolean judging = true;

  public Simulation(World world, Setup setup, Habits habits) {
    this.world = world;
    cluster = new Cluster(world, setup);
    clients = new Clients(world, cluster, habits);
    checkers = new Checkers(setup, world.scheduler()::nowMillis);
    world.trace().print("plan", () -> setup + " " + habits);
    world.watch(new Narrator(world.trace()));
    world.watch(
        observation -> {
          if (judging) {
            checkers.observe(observation);
          }
          if (observation instanceof ViewDelivered) {
            lastViewMillis = world.scheduler().nowMillis();
          }
        });
  }

  public Cluster cluster() {
    return cluster;
  }

  public Clients clients() {
    return clients;
  }

  /** Ends the judging, for a run in which an operator is about to give up part of the history. */
  public void dismissCheckers() {
    judging = false;
  }

  /** Runs until the condition holds, and fails if that takes too long. */
  public void await(String expectation, long limitMillis, BooleanSupplier condition) {
    if (!world.scheduler().runUntil(condition, limitMillis)) {
      throw timeout(expectation);
    }
  }

  /** Heals every fault, demands a full recovery, audits every replica and judges the history. */
  public void finish() {
    world.trace().print("all", () -> "HEALED");
    cluster.network().heal();
    cluster.nodes().forEach(Node::heal);
    clients.calm();
    long healedMillis = world.scheduler().nowMillis();
    long deadlineMillis = healedMillis + RECOVERY_MILLIS;
    poll("every replica is ready in one full view", deadlineMillis, cluster::isWhole);
    poll("every operation is decided", deadlineMillis, () -> clients.undecided() == 0);
    poll("the views come to rest", deadlineMillis, () -> isQuietSince(healedMillis));
    poll("every standby is current", deadlineMillis, cluster.standbys()::areAllCurrent);
    if (judging) {
      judge(deadlineMillis);
    }
  }

  private void judge(long deadlineMillis) {
    Audit.begin(clients);
    poll("the audit is answered", deadlineMillis + QUIET_MILLIS, () -> clients.undecided() == 0);
    await("the replicas draw level", QUIET_MILLIS, checkers::areReplicasLevel);
    checkers.finish();
  }

  private boolean isQuietSince(long millis) {
    return world.scheduler().nowMillis() - Math.max(millis, lastViewMillis) >= QUIET_MILLIS
        && cluster.isWhole();
  }

  /** Like {@link #await}, for a condition that is too costly to test after every event. */
  private void poll(String expectation, long deadlineMillis, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (world.scheduler().nowMillis() > deadlineMillis) {
        throw timeout(expectation);
      }
      world.scheduler().runFor(POLL_MILLIS);
    }
  }

  private CheckFailure timeout(String expectation) {
    return CheckFailure.timeout(
        expectation, clients.undecided() + " operations undecided" + cluster.describe());
  }
}
