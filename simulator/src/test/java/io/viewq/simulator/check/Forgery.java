package io.viewq.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.Roster.Admission;
import io.viewq.group.View;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.MessageId;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Acknowledged;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Observation.Arrived;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Logged;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Observation.Requested;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.Synced;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Observation.ViewLogged;
import io.viewq.simulator.observe.Operation;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Feeds one checker a made-up history of three replicas, which begins with a founded view. */
final class Forgery {
  static final ReplicaId A = new ReplicaId(new NodeId(1), 0);
  static final ReplicaId B = new ReplicaId(new NodeId(2), 0);
  static final ReplicaId C = new ReplicaId(new NodeId(3), 0);
  static final ReplicaId D = new ReplicaId(new NodeId(4), 0);
  static final Incarnation SEATED = new Incarnation(1, 1);

  long nowMillis;
  final History history = new History(() -> nowMillis);
  private final Checker checker;
  private final Map<ReplicaId, Integer> multicasts = new HashMap<>();
  private int operations;
  private int attempts;

  Forgery(Function<History, Checker> checker) {
    this.checker = checker.apply(history);
    for (ReplicaId replica : List.of(A, B, C)) {
      see(new Started(replica, replica.node().number(), SEATED, Checkpoint.ORIGIN));
      sync(replica, 1);
    }
    see(new ViewLogged(A, view(1, 1, Epoch.NONE, View.Cause.FAILOVER, A, B, C)));
    see(new Acknowledged(B, Epoch.NONE, 1, true));
    List.of(A, B, C).forEach(replica -> deliverView(replica, 1, A, B, C));
  }

  void see(Observation observation) {
    checker.observe(observation);
    history.observe(observation);
  }

  void finish() {
    checker.finish();
  }

  /** Asserts that the step, and nothing before it, breaks the rule. */
  void assertBreaks(String rule, Runnable step) {
    assertThatThrownBy(step::run).isInstanceOf(CheckFailure.class).hasMessageContaining(rule);
  }

  void sync(ReplicaId replica, long index) {
    Logged entry = new Logged(replica, index, 0);
    see(entry);
    see(new Synced(entry));
  }

  MessageId multicast(ReplicaId sender) {
    MessageId id = new MessageId(sender.node().number(), multicasts.merge(sender, 1, Integer::sum));
    see(new Multicast(sender, id));
    return id;
  }

  void deliver(ReplicaId replica, MessageId message) {
    deliverStamped(replica, message, nowMillis);
  }

  void deliverStamped(ReplicaId replica, MessageId message, long timeMillis) {
    Checkpoint before = history.reachedBy(replica);
    long next = before.position() + 1;
    Checkpoint after = new Checkpoint(next, next, timeMillis, 0, before.views());
    see(new Delivered(replica, new NodeId(message.life()), List.of(message), after));
  }

  void deliverView(ReplicaId replica, long id, ReplicaId... members) {
    long next = history.reachedBy(replica).position() + 1;
    deliver(replica, view(id, next, Epoch.NONE, View.Cause.FAILOVER, members));
  }

  void deliver(ReplicaId replica, View view) {
    long next = view.index();
    var views = List.of(new Checkpoint.DeliveredView(view, next, 0));
    see(new ViewDelivered(replica, view, new Checkpoint(next, next, nowMillis, 0, views)));
  }

  /** Returns a view whose sequencer is its first member. */
  static View view(long id, long index, Epoch epoch, View.Cause cause, ReplicaId... members) {
    List<NodeId> nodes = Stream.of(members).map(ReplicaId::node).toList();
    List<Admission> admissions = nodes.stream().map(node -> new Admission(node, SEATED)).toList();
    Roster roster = new Roster(Lineup.founding(List.of(A.node(), B.node(), C.node())), admissions);
    return new View(id, index, epoch, nodes.getFirst(), nodes, roster, cause, "", true, 0, 0);
  }

  /** Returns a view of all who have a seat, whose index is its id. */
  static View view(long id, View.Cause cause, Lineup lineup) {
    Roster roster = new Roster(lineup, List.of());
    return new View(id, id, Epoch.NONE, A.node(), lineup.replicas(), roster, cause, "", true, 0, 0);
  }

  Attempt ask(Request.Builder request) {
    return askAgain(new Operation(operations++, 0, request.setZone("zone").build()));
  }

  Attempt ask(Write.Builder write) {
    return ask(Request.newBuilder().setWrite(write));
  }

  Attempt askAgain(Operation operation) {
    Attempt attempt = new Attempt(attempts++, operation, A.node(), false);
    see(new Requested(attempt));
    see(new Arrived(attempt));
    return attempt;
  }

  /** Answers from A's present position. */
  void answer(Attempt attempt, Reply.Builder reply) {
    see(new Answered(attempt, reply.setPosition(history.reachedBy(A).position()).build()));
  }

  void refuse(Attempt attempt, ErrorCode code) {
    see(new Answered(attempt, Replies.failure(code, "refused")));
  }

  /** Has a write ordered, delivered at A and answered. */
  Operation apply(Write.Builder write, Reply.Builder reply) {
    Attempt attempt = ask(write);
    deliver(A, multicast(A));
    answer(attempt, reply);
    return attempt.operation();
  }
}
