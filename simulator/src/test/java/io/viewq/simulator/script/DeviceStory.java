package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.log.Entry;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The cast, and the recurring steps, of the stories about disks, sessions and leases. */
abstract class DeviceStory {
  static final NodeId[] ALL = {A, B, C, D, E};
  static final int KIBIBYTE = 1 << 10;

  final Scenario story;
  final Session manager;
  final Session robot;
  private int fillers;

  DeviceStory() {
    this(Setup.plain(5));
  }

  DeviceStory(Setup setup) {
    story = Scenario.founded(setup);
    manager = story.openSession("manager");
    robot = story.openSession("robot");
  }

  /** Runs until the write is decided, and demands that it succeeded. */
  final Reply succeed(Session session, NodeId node, Write.Builder write) {
    Reply reply = story.await(session.write(node, write));
    assertThat(reply.hasFailure()).as("%s", reply).isFalse();
    return reply;
  }

  final void enqueue(NodeId node, String... tasks) {
    for (String task : tasks) {
      succeed(manager, node, Verbs.enqueue(Queues.PICK, Verbs.task(task)));
    }
  }

  /** Enqueues a task and has the robot claim it. */
  final ClaimedTask hold(String task, Duration lease) {
    enqueue(A, task);
    return succeed(robot, A, Verbs.claim(task, lease)).getClaims().getTasks(0);
  }

  /** Adds that much to the log and to the state, in a queue of its own. */
  final void fill(NodeId node, int kibibytes) {
    for (int i = 0; i < kibibytes; i++) {
      succeed(manager, node, Verbs.enqueue(Queues.PUT, Verbs.task("f" + ++fillers, KIBIBYTE)));
    }
  }

  /** Has the log's start trimmed away, so that only a snapshot can rebuild a replica. */
  final void outgrowTheLog() {
    fill(A, 100);
    story.runFor(Duration.ofSeconds(2));
  }

  final QueueInfo queue(String name, NodeId node) {
    return story.await(story.call(node, Verbs.getQueue(name))).getQueue();
  }

  /** Has a task acknowledged that D and E never hear of, until the result is lifted. */
  final Interception enqueueOnThreeNodes(String task) {
    Interception toDAndE = story.intercept(packet -> List.of(D, E).contains(packet.to()));
    enqueue(A, task);
    assertThat(story.syncedIndex(C))
        .isGreaterThan(Math.max(story.syncedIndex(D), story.syncedIndex(E)));
    return toDAndE;
  }

  /** Lets several times the longest wait of any flush pass, in which none of these may serve. */
  final void assertNoViewForms(NodeId... side) {
    List<View> before = story.views();
    story.runFor(Duration.ofSeconds(15));
    assertThat(story.views()).isEqualTo(before);
    for (NodeId node : side) {
      assertThat(story.node(node).isRunning()).isTrue();
      Operation write = manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("never")));
      assertThat(story.send(write, node).awaitError()).isEqualTo(ErrorCode.NO_QUORUM);
    }
  }

  /** Returns a list that grows by each matching packet that is sent from now on. */
  final List<Packet> watch(Predicate<Packet> matches) {
    List<Packet> sent = new ArrayList<>();
    story.intercept(
        packet -> {
          if (matches.test(packet)) {
            sent.add(packet);
          }
          return false;
        });
    return sent;
  }

  static boolean appends(Packet packet, View.Cause cause) {
    return packet.message() instanceof Message.Append append
        && append.entries().stream()
            .anyMatch(
                it -> it instanceof Entry.ViewChange change && change.view().cause() == cause);
  }

  /** Returns the incarnation under which the node last started. */
  final Incarnation incarnationOf(NodeId node) {
    return story.seen(Started.class).stream()
        .filter(started -> started.replica().node().equals(node))
        .toList()
        .getLast()
        .incarnation();
  }

  final List<Checkpoint> snapshotsInstalledOn(NodeId node) {
    return story.seen(Installing.class).stream()
        .filter(installing -> installing.replica().node().equals(node))
        .map(Installing::checkpoint)
        .toList();
  }

  /** Returns the causes of the views since the founding. */
  final List<View.Cause> causes() {
    return story.views().stream()
        .filter(view -> view.founded() && view.cause() != View.Cause.FOUNDED)
        .map(View::cause)
        .toList();
  }

  final void runTo(Duration time) {
    assertThat(story.now()).isLessThanOrEqualTo(time);
    story.runFor(time.minus(story.now()));
  }

  /** Cuts the power of all five, and brings them back after that long. */
  final void coldStartAfter(Duration downtime) {
    story.reboot(ALL);
    story.runFor(downtime);
    story.start(ALL);
    story.awaitView(ALL);
    assertThat(causes()).contains(View.Cause.COLD_START);
  }
}
