package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.MemoryStore;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.disk.SimulatedDisk;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes have two groups. The first has a task whose row cannot be read. */
final class StoppedReplicaScenariosTest extends DeviceStory {
  private final MemoryStore sound;

  StoppedReplicaScenariosTest() {
    super(
        new Setup(5, 2, Tuning.DEFAULT, LogLimits.TINY, 600_000, 1 << 20, 1_000, 200, 500)
            .relayed());
    enqueue(A, "x");
    story.runFor(Duration.ofSeconds(3));
    sound = storedAt(A);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theGroupAndTheNodeGoOnWithoutAReplicaThatHasStopped(int asked) {
    restartSpoiled(A);
    story.node(A).expectApplyFailure();

    assertThat(story.await(robot.claim(new NodeId(asked))).getClaims().getTasksCount())
        .isEqualTo(1);
    story.runFor(Duration.ofSeconds(1));

    assertThat(story.node(A).status(0).waitingFor())
        .matches(
            "a restart or a mended program, since it stopped at position \\d+ \\(Violation at \\w+.java:\\d+\\)");
    long position = storedAt(A).checkpoint().position();
    enqueue(B, "y");
    assertThat(story.resend(robot.claim(B), A).getClaims().getTasks(0).getId()).isEqualTo("y");
    assertOtherGroupServes();
    assertThat(storedAt(A).checkpoint().position()).isEqualTo(position);
  }

  @Test
  void whereAllHaveStoppedTheEntryOutlastsTheOtherGroupsLogAndRestarts() {
    restartSpoiled(ALL);
    story.cluster().nodes().forEach(Node::expectApplyFailure);
    Call cancel = manager.write(A, Verbs.cancel("x"));
    awaitAllStopped();

    assertOtherGroupServes();
    story.crash(ALL);
    story.start(ALL);
    story.runFor(Duration.ofSeconds(10));
    assertThat(cancel.isDecided()).isFalse();
    assertOtherGroupServes();

    story.crash(ALL);
    story
        .cluster()
        .nodes()
        .forEach(
            node ->
                StoredRows.change(
                    node,
                    (table, key, row) ->
                        row.length == 0
                            ? Objects.requireNonNullElse(sound.get(table, key), row)
                            : row));
    story.start(ALL);
    assertThat(story.await(cancel).getReplayed()).isTrue();
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.CANCELLED);
  }

  @Test
  void anUnexpectedStopFailsTheSimulation() {
    restartSpoiled(B);

    assertThatThrownBy(() -> story.await(robot.claim(B)))
        .hasCauseInstanceOf(Invariant.Violation.class);
  }

  private void restartSpoiled(NodeId... nodes) {
    story.crash(nodes);
    for (NodeId node : nodes) {
      StoredRows.change(
          story.node(node),
          (_, _, row) -> StoredRows.text(row).contains("payload of x") ? new byte[0] : row);
    }
    story.start(nodes);
    story.runUntil(
        "A leads again",
        () -> story.cluster().isWhole() && story.sequencer().filter(A::equals).isPresent());
    story.runFor(Duration.ofSeconds(3));
  }

  private void awaitAllStopped() {
    story.runUntil(
        "all have stopped",
        () ->
            story.cluster().nodes().stream()
                .allMatch(node -> node.status(0).waitingFor().contains("stopped")));
  }

  private void assertOtherGroupServes() {
    Request.Builder request =
        Request.newBuilder().setZone(story.cluster().setup().zones().getLast());
    for (int i = 0; i < 1_000; i++) {
      request.setOpenSession(OpenSession.newBuilder().setKey(story.now() + "-" + i));
      assertThat(story.send(story.clients().number(request.build()), A).await().hasSessionOpened())
          .isTrue();
    }
    story.runFor(Duration.ofSeconds(3));
    assertThat(story.node(A).status(1).ready()).isTrue();
    SimulatedDisk disk = story.node(A).disk();
    assertThat(disk.totalBytes() - disk.freeBytes()).isLessThan(LogLimits.TINY.hardBytes());
  }

  private MemoryStore storedAt(NodeId node) {
    return story.node(node).image().stores().getFirst();
  }
}
