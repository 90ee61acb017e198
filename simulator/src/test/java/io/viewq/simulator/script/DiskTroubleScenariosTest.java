package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that stall or fill up, but forget nothing. */
final class DiskTroubleScenariosTest extends DeviceStory {
  private static final Duration LONG_LEASE = Duration.ofHours(1);

  /** More than the room that a log has made ready, or can give back. */
  private static final int HUGE_BYTES = 100 * KIBIBYTE;

  @Test
  void aSequencerWithAStalledDiskIsReplacedAlthoughItsHeartbeatsGoOn() {
    long syncedBefore = story.syncedIndex(A);

    story.node(A).setDiskStalled(true);
    enqueue(B, "x");
    story.runUntil("A is replaced", () -> !story.views().getLast().sequencer().equals(A));

    // Only a heartbeat of A's own can have told the others that it is stuck.
    assertThat(story.views().getLast().reason()).contains("stuck");
    assertThat(story.syncedIndex(A)).isEqualTo(syncedBefore);
    enqueue(B, "y");
    story.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void oneFullDiskRefusesItsOwnEnqueuesAndStopsNobody(int number) {
    NodeId full = new NodeId(number);
    assertEnqueuesAreRefusedButCompletionsGoOn(full);

    succeed(manager, B, Verbs.enqueue(Queues.PUT, Verbs.task("huge", HUGE_BYTES)));
    story.runFor(Duration.ofSeconds(3));
    enqueue(B, "later");
    assertThat(story.syncedIndex(full)).isLessThan(story.syncedIndex(B) - 1);

    story.node(full).setDiskFull(false);
    story.runUntil("it has caught up", () -> story.syncedIndex(full) == story.syncedIndex(B));
    story.awaitView(ALL);
    assertAnEnqueueIsTakenBy(full);
    story.finish();
  }

  @Test
  void threeFullDisksAcknowledgeNothingThatTheyCannotHold() {
    Write.Builder complete = Verbs.complete(hold("huge", LONG_LEASE));
    complete.setComplete(
        complete.getComplete().toBuilder().setResult(Verbs.task("huge", HUGE_BYTES).getPayload()));
    assertEnqueuesAreRefusedButCompletionsGoOn(A, B, C);
    Operation enqueue = manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("refused")));
    assertThat(story.send(enqueue, D).awaitError()).isEqualTo(ErrorCode.DISK_FULL);

    Call huge = robot.write(D, complete);
    story.runFor(Duration.ofSeconds(10));
    assertThat(story.syncedIndex(D)).isGreaterThan(story.syncedIndex(C));
    assertThat(huge.isDecided()).isFalse();

    Stream.of(A, B, C).forEach(node -> story.node(node).setDiskFull(false));
    assertThat(story.await(huge).hasCompleted()).isTrue();
    story.awaitView(ALL);
    assertAnEnqueueIsTakenBy(C);
    story.finish();
  }

  private void assertEnqueuesAreRefusedButCompletionsGoOn(NodeId... full) {
    List<ClaimedTask> held = Stream.of(full).map(node -> hold("for " + node, LONG_LEASE)).toList();
    Stream.of(full).forEach(node -> story.node(node).setDiskFull(true));
    story.runFor(Duration.ofMillis(200));

    for (int i = 0; i < full.length; i++) {
      Operation enqueue = manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("refused")));
      assertThat(story.send(enqueue, full[i]).awaitError()).isEqualTo(ErrorCode.DISK_FULL);
      Operation complete = robot.prepare(Verbs.complete(held.get(i)));
      assertThat(story.send(complete, full[i]).await().hasCompleted()).isTrue();
    }
  }

  private void assertAnEnqueueIsTakenBy(NodeId node) {
    story.runFor(Duration.ofMillis(200));
    Operation enqueue = manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("taken")));
    assertThat(story.send(enqueue, node).await().hasEnqueued()).isTrue();
    assertThat(story.stateOf("refused", node)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
  }
}
