package io.viewq.server.host;

import io.viewq.group.Application;
import io.viewq.group.Assignment;
import io.viewq.group.Checkpoint;
import io.viewq.group.GroupConfig;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.local.Environment;
import io.viewq.group.replica.Replica;
import io.viewq.server.api.Backend.ReplicaState;
import io.viewq.server.api.Backend.SeenView;
import io.viewq.server.loop.Agenda;
import io.viewq.server.loop.IoLoop;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One group's replica, on the ordering thread. */
final class ReplicaHost {
  private final int group;
  private final NodeId self;
  private final IoLoop loop;
  private final Agenda.Item drain;
  private final Replica replica;
  private volatile Assignment assignment;

  ReplicaHost(
      int group,
      Assignment assignment,
      Surroundings node,
      OrderingThread thread,
      Application application) {
    this.group = group;
    this.self = node.self();
    this.assignment = assignment;
    this.loop = thread.loop();
    this.drain = loop.work().item(() -> peek().drain());
    Environment environment =
        new Environment(
            node.storage().directory().incarnation(),
            node.clock(),
            new SplittableRandom(new SecureRandom().nextLong()),
            new WatchedJournal(node.log().journal(group), drain),
            new NodeRecords(node, group),
            thread.transport(group),
            task -> execute(_ -> task.run()),
            thread.transferSlots(group),
            thread.memory());
    Checkpoint saved = node.storage().store(group).checkpoint();
    GroupConfig config = new GroupConfig(node.self(), assignment, Tuning.DEFAULT);
    this.replica = new Replica(config, environment, application, saved);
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
    return !assignment.wish().wants(self);
  }

  void assign(Assignment newest) {
    assignment = newest;
    touch().assign(newest);
  }

  /** Returns the replica's state, with those views as its recent ones. */
  ReplicaState state(List<SeenView> recent) {
    return new ReplicaState(group, replica.status(), replica.delivered(), replica.logEnd(), recent);
  }

  /** Returns the replica, to be given an event. It is drained at the end of this pass. */
  Replica touch() {
    drain.markDue();
    return replica;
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
