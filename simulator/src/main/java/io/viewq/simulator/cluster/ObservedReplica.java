package io.viewq.simulator.cluster;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Era;
import io.viewq.group.Group;
import io.viewq.group.GroupConfig;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.local.Environment;
import io.viewq.group.local.HostRecords;
import io.viewq.group.replica.Replica;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.MessageId;
import io.viewq.simulator.observe.Observation.BarrierAsked;
import io.viewq.simulator.observe.Observation.BeginsAt;
import io.viewq.simulator.observe.Observation.Departed;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Observation.PutInLane;
import io.viewq.simulator.observe.Observation.SetAside;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.Stopped;
import io.viewq.simulator.observe.ReplicaId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A real replica whose life, and the calls to it from its dispatcher, are reported. */
final class ObservedReplica implements Group {
  private final World world;
  private final ReplicaId id;
  private final int life;
  private final long startedMillis;
  private final ObservedApplication application;
  private final Replica replica;
  private int multicasts;
  private boolean isEvicted;

  ObservedReplica(
      SimulatedProcess process,
      int group,
      GroupConfig config,
      Environment given,
      Application dispatcher,
      Checkpoint saved) {
    world = process.node.world;
    id = new ReplicaId(process.node.id(), group);
    life = process.node.cluster.nextLife();
    startedMillis = world.scheduler().nowMillis();
    if (config.firstPosition() != 1) {
      world.report(new BeginsAt(group, config.firstPosition()));
    }
    world.report(new Started(id, life, given.incarnation(), saved));
    application = new ObservedApplication(process, id, dispatcher, saved);
    Environment observed =
        new Environment(
            given.incarnation(),
            given.clock(),
            given.random(),
            new ObservedJournal(world, id, given.journal()),
            new ObservedRecords(given.records()),
            given.transport(),
            given.thread(),
            given.transferSlots(),
            given.memory());
    replica = new Replica(config, observed, application, saved);
  }

  Replica replica() {
    return replica;
  }

  long startedMillis() {
    return startedMillis;
  }

  Status status() {
    return application.status();
  }

  Checkpoint delivered() {
    return application.delivered();
  }

  void evicted() {
    isEvicted = true;
    world.report(new Departed(id));
    stopped();
  }

  void stopped() {
    world.report(new Stopped(id));
  }

  @Override
  public void multicast(byte[] message) {
    replica.multicast(Labels.attach(nextLabel(), message));
  }

  @Override
  public void multicastInLane(byte[] message, String lane) {
    MessageId label = nextLabel();
    world.report(new PutInLane(label, lane));
    replica.multicastInLane(Labels.attach(label, message), lane);
  }

  private MessageId nextLabel() {
    MessageId label = new MessageId(life, ++multicasts);
    if (!isEvicted) {
      world.report(new Multicast(id, label));
    }
    return label;
  }

  @Override
  public void barrier(long barrier) {
    if (!isEvicted) {
      world.report(new BarrierAsked(id, barrier));
    }
    replica.barrier(barrier);
  }

  @Override
  public void applied(Checkpoint checkpoint) {
    replica.applied(checkpoint);
  }

  @Override
  public void saved(Checkpoint checkpoint) {
    replica.saved(checkpoint);
  }

  @Override
  public void attest(Checkpoint checkpoint, long resultDigest) {
    replica.attest(checkpoint, resultDigest);
  }

  private final class ObservedRecords implements HostRecords {
    private final HostRecords records;

    ObservedRecords(HostRecords records) {
      this.records = records;
    }

    @Override
    public void admitted() {
      records.admitted();
    }

    @Override
    public CompletableFuture<Void> founded() {
      return records.founded();
    }

    @Override
    public CompletableFuture<Era> newEra(Era.Request request) {
      return records.newEra(request);
    }

    @Override
    public boolean givesOrdinaryEras() {
      return records.givesOrdinaryEras();
    }

    @Override
    public CompletableFuture<Void> setAside(Snapshot state, List<byte[]> undelivered) {
      return reported(records.setAside(state, undelivered), state, undelivered);
    }

    @Override
    public CompletableFuture<Void> leaveOut(Snapshot state, List<byte[]> entries) {
      return reported(records.leaveOut(state, entries), state, entries);
    }

    private CompletableFuture<Void> reported(
        CompletableFuture<Void> copy, Snapshot state, List<byte[]> undelivered) {
      long index = state.checkpoint().index() + undelivered.size();
      return copy.thenRun(() -> world.report(new SetAside(id, index)));
    }
  }
}
