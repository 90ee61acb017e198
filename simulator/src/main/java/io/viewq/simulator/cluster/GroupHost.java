package io.viewq.simulator.cluster;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.DispatchConfig;
import io.viewq.dispatch.Dispatcher;
import io.viewq.dispatch.store.MemoryStore;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Checkpoint;
import io.viewq.group.GroupConfig;
import io.viewq.group.Incarnation;
import io.viewq.group.RosterStatus;
import io.viewq.group.Status;
import io.viewq.group.local.Environment;
import io.viewq.group.replica.Replica;
import io.viewq.simulator.observe.Observation.Departed;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.Stopped;
import io.viewq.simulator.observe.ReplicaId;
import java.time.Duration;
import java.util.function.Consumer;

/** One group in one process: a replica and a dispatcher, each on its lane, calling each other. */
final class GroupHost {
  private static final long CLUSTER_ID = 0x5EED;

  /** The checkers count on no run outlasting this, and one waits for a session to expire. */
  private static final long KEEP_FINISHED_MILLIS = Duration.ofDays(2).toMillis();

  private final NodeProcess process;
  private final ReplicaId id;
  private final Dispatcher dispatcher;
  private final ApplicationBridge application;
  private final Replica replica;
  private final long startedMillis;
  private boolean departed;

  GroupHost(NodeProcess process, int group) {
    this.process = process;
    Node node = process.node;
    Setup setup = node.cluster.setup();
    id = new ReplicaId(node.id(), group);
    startedMillis = node.world.scheduler().nowMillis();
    int life = node.cluster.nextLife();
    MemoryStore store = node.stores.of(group);
    Incarnation incarnation = process.directory.incarnation();
    node.world.report(new Started(id, life, incarnation, store.checkpoint()));
    dispatcher =
        new Dispatcher(
            new DispatchConfig(
                CLUSTER_ID,
                group,
                setup.retryWindowMillis(),
                KEEP_FINISHED_MILLIS,
                setup.entryLimits(),
                setup.cacheBytes(),
                // Its entries are small, so it would otherwise never crash with rows spilled.
                /* overrunBytes= */ life % 2 == 0 ? 0 : DispatchConfig.OVERRUN_BYTES,
                /* hashSalt= */ life),
            store,
            new GroupBridge(process, id, life, this::carry),
            node.clock,
            process.applying);
    application = new ApplicationBridge(process, id, dispatcher, store.checkpoint());
    replica =
        new Replica(
            new GroupConfig(node.id(), node.assignment(group), setup.tuning()),
            new Environment(
                incarnation,
                node.clock,
                node.dice.fork().generator(),
                new ObservedJournal(node.world, id, process.directory.log().journal(group)),
                new SimulatedRecords(process, group),
                node.cluster.network().transport(id),
                process.ordering,
                process.transferSlots,
                process.memory),
            application,
            store.checkpoint());
    if (node.hasSeenFounded(group)) {
      replica.forbidFounding();
    }
  }

  Replica replica() {
    return replica;
  }

  long startedMillis() {
    return startedMillis;
  }

  RosterStatus rosterStatus() {
    return replica.rosterStatus();
  }

  private void carry(Consumer<Replica> call) {
    process.ordering.execute(
        () -> {
          if (!departed) {
            call.accept(replica);
          }
        });
  }

  Status status() {
    return application.status();
  }

  Checkpoint delivered() {
    return application.delivered();
  }

  void submit(ValidRequest request, Caller caller) {
    process.applying.execute(() -> dispatcher.submit(request, caller));
  }

  void tickDispatcher() {
    dispatcher.setDiskLow(process.node.isDiskFull());
    dispatcher.setLogCrowded(process.directory.log().isCrowded());
    dispatcher.tick();
  }

  void drainDispatcher() {
    dispatcher.drain();
  }

  /** Writes the state back, makes it durable and tells the replica, each on the proper lane. */
  void save(Runnable done) {
    process.applying.execute(
        () -> {
          Checkpoint checkpoint = dispatcher.writeBack();
          process.storing.execute(process.node.stores.beginFlush(id.group()));
          process.storing.execute(() -> process.ordering.execute(() -> saved(checkpoint, done)));
        });
  }

  private void saved(Checkpoint checkpoint, Runnable done) {
    replica.saved(checkpoint);
    done.run();
  }

  void depart() {
    departed = true;
    process.applying.execute(dispatcher::depart);
    process.node.world.report(new Departed(id));
    process.node.world.report(new Stopped(id));
  }

  void stop() {
    // A real store also flushes when it likes, so it can be ahead of what the replica was told.
    if (process.node.dice.chance(0.3)) {
      process.node.stores.beginFlush(id.group()).run();
    }
    process.node.world.report(new Stopped(id));
  }
}
