package io.viewq.node.host;

import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.api.backend.Backend.SeenView;
import io.viewq.cluster.topology.Placement;
import io.viewq.group.Application;
import io.viewq.group.Assignment;
import io.viewq.group.Checkpoint;
import io.viewq.group.Group;
import io.viewq.group.GroupConfig;
import io.viewq.group.NodeId;
import io.viewq.group.local.Environment;
import io.viewq.group.replica.Replica;
import io.viewq.loop.Agenda;
import io.viewq.loop.Scheduler;
import java.util.List;
import java.util.function.Consumer;

/** One group's replica, on the ordering thread. */
final class ReplicaHost {
  private final int group;
  private final NodeId self;
  private final OrderingThread thread;
  private final Scheduler loop;
  private final Agenda.Item drain;
  private final Replica replica;
  private final Group input;
  private volatile Assignment assignment;
  private volatile boolean isLeaving;
  private volatile long currentUntilMillis = Long.MIN_VALUE;

  ReplicaHost(
      int group,
      GroupConfig config,
      HostContext node,
      OrderingThread thread,
      Application application) {
    this.group = group;
    this.self = node.self();
    setAssignment(config.assignment());
    this.thread = thread;
    this.loop = thread.loop();
    this.drain = loop.work().item(this::drain);
    Environment environment =
        new Environment(
            node.storage().directory().incarnation(),
            node.clock(),
            node.random().get(),
            new WatchedJournal(node.log().journal(group), drain),
            new NodeRecords(node, group),
            thread.transport(group),
            task -> execute(_ -> task.run()),
            thread.transferSlots(group),
            node.tuning().entries());
    Checkpoint saved = node.storage().store(group).checkpoint();

    this.replica = node.tap().start(group, config, environment, application, saved);
    this.input = node.tap().inputOf(group, replica);
  }

  private void drain() {
    replica.drain();
    currentUntilMillis = replica.currentUntilMillis();
    if (thread.isResting() && !replica.mayRest()) {
      thread.endRest();
    }
  }

  private void beforeEvent() {
    if (thread.isResting()) {
      replica.noteTime();
    }
    drain.markDue();
  }

  /** See {@link Replica#currentUntilMillis}. For any thread. */
  long currentUntilMillis() {
    return currentUntilMillis;
  }

  int group() {
    return group;
  }

  List<NodeId> roster() {
    return assignment.lineup().replicas();
  }

  /** Returns the roster, and the nodes that the group is moving to. */
  List<NodeId> nodes() {
    return assignment.nodes();
  }

  /** Whether the group is moving away from this node. For any thread. */
  boolean isLeaving() {
    return isLeaving;
  }

  private void setAssignment(Assignment newest) {
    assignment = newest;
    isLeaving = !newest.wish().wants(self);
  }

  void assign(Placement placement, boolean isFounded) {
    Assignment newest = placement.assignment();
    // A wish that a recovery has forgotten would keep a replica here that its group never calls.
    boolean isNewlyRecovered = newest.lineup().era() > assignment.lineup().era();
    setAssignment(newest);
    if (isFounded && !isNewlyRecovered) {
      touch().assign(newest);
    } else {
      touch().reassign(newest);
    }
    touch().requireEra(placement.leastEra());
  }

  /** Returns the replica's state, with those views as its recent ones. */
  ReplicaState state(List<SeenView> recent) {
    return new ReplicaState(group, replica.status(), replica.delivered(), replica.logEnd(), recent);
  }

  /** Returns the replica, to be given an event. It is drained at the end of this pass. */
  Replica touch() {
    beforeEvent();
    return replica;
  }

  /** Like {@link #touch}, for the calls of the replica's dispatcher. */
  Group input() {
    beforeEvent();
    return input;
  }

  /** Returns the replica, only to be looked at. */
  Replica peek() {
    return replica;
  }

  /** Gives the replica an event, later. For any thread. */
  void execute(Consumer<Replica> event) {
    loop.execute(() -> event.accept(touch()));
  }
}
