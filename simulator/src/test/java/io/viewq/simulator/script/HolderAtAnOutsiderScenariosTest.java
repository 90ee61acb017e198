package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.G;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * In a queue that requeues, a robot asks a node for an extension that shares no group with the
 * sequencer, and has never passed a request on. Of twenty nodes, only the first five have replicas.
 */
final class HolderAtAnOutsiderScenariosTest extends DeviceStory {

  /** Its waits reach the sequencer by way of B. */
  private static final NodeId LAST = new NodeId(20);

  static final List<NodeId> OUTSIDERS = List.of(G, LAST);

  private static final Duration LEASE = ofSeconds(3);

  HolderAtAnOutsiderScenariosTest() {
    super(Setup.plain(5).withSpares(15).relayed());
  }

  @BeforeEach
  void requeueOverdueTasks() {
    Configure.Builder lapsing =
        Configure.newBuilder().setQueue(Queues.PICK).setOnOverdue(OnOverdue.REQUEUE);
    succeed(manager, A, Write.newBuilder().setConfigure(lapsing));
  }

  @Test
  void unlessItAsksItsTaskIsRequeuedWithinASecond() {
    claimAndWait();
    assertRequeuedWithin(ofSeconds(1));
  }

  @ParameterizedTest
  @FieldSource("OUTSIDERS")
  void thatNodeHasFrozenAndItTriesAnotherAfterTwelveSeconds(NodeId outsider) {
    assertKeptWhileFrozen(outsider);
  }

  @Test
  void thatNodeFreezesLongAfterThoseAboveItInTheTreeHaveGone() {
    story.reboot(A, B);
    story.runFor(ofSeconds(20));
    assertKeptWhileFrozen(LAST);
  }

  @ParameterizedTest
  @FieldSource("OUTSIDERS")
  void thatNodeHasBeenFrozenForLong(NodeId outsider) {
    story.node(outsider).setPaused(true);
    story.runFor(ofSeconds(40));
    assertKeptWhileFrozen(outsider);
  }

  @Test
  void thatNodeHasBeenFrozenForLongAndIsThenRestarted() {
    story.node(G).setPaused(true);
    story.runFor(ofSeconds(40));
    Operation extension = claimAndWait();
    story.send(extension, G);
    story.reboot(G);
    story.start(G);
    story.runFor(ofSeconds(12));

    assertThat(story.send(extension, C).await().hasChanged()).isTrue();
    story.finish();
  }

  @Test
  void aNodeThatStaysDeadDelaysRequeuesAndStopsNone() {
    story.reboot(LAST);
    story.runFor(ofSeconds(40));
    claimAndWait();
    assertRequeuedWithin(ofSeconds(16));
  }

  @Test
  void aDeadOutsiderHoldsRequeuesBackOnlyForAWhile() {
    claimAndWait();
    story.reboot(LAST);
    assertRequeuedWithin(ofSeconds(16));
  }

  @Test
  void goingBackToAParentThatHasReturnedDelaysNothing() {
    story.reboot(B);
    story.runFor(ofSeconds(20));
    story.start(B);
    // The lease ends once B's absence has ceased to count, and before a broken link would have.
    story.runFor(ofMillis(12_800));
    claimAndWait();
    assertRequeuedWithin(ofSeconds(1));
  }

  /** Returns an extension, a moment before the lease ends. */
  private Operation claimAndWait() {
    enqueue(C, "x");
    ClaimedTask held = succeed(robot, C, Verbs.claim("x", LEASE)).getClaims().getTasks(0);
    story.runFor(LEASE.minusMillis(50));
    Extend.Builder extend =
        Extend.newBuilder().setTask("x").setToken(held.getToken()).setLeaseMs(600_000);
    return robot.prepare(Write.newBuilder().setExtend(extend));
  }

  private void assertKeptWhileFrozen(NodeId outsider) {
    Operation extension = claimAndWait();
    story.node(outsider).setPaused(true);
    story.send(extension, outsider);
    story.runFor(ofSeconds(12));

    boolean isExtended = story.send(extension, C).await().hasChanged();
    story.finish();
    assertThat(isExtended).isTrue();
  }

  private void assertRequeuedWithin(Duration time) {
    story.runFor(time);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }
}
