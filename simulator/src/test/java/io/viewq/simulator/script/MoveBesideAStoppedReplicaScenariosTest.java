package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.simulator.cluster.Setup;
import org.junit.jupiter.api.Test;

/** Of three replicas, C has stopped at a row that it cannot read. */
final class MoveBesideAStoppedReplicaScenariosTest extends DeviceStory {
  MoveBesideAStoppedReplicaScenariosTest() {
    super(Setup.plain(3).withSpares(1));
    enqueue(A, "x");
    story.runFor(ofSeconds(3));
    story.crash(C);
    StoredRows.change(
        story.node(C),
        (_, _, row) -> StoredRows.text(row).contains("payload of x") ? new byte[0] : row);
    story.start(C);
    story.awaitView(A, B, C);
    story.node(C).expectApplyFailure();
    story.await(robot.claim(A));
    story.runUntil("C has stopped", this::hasStopped);
  }

  @Test
  void theGroupCanLeaveItsNodeAndComeBack() {
    story.wish(A, B, D);
    story.awaitMove();
    story.runUntil("C has dropped the group", () -> !story.node(C).holds(0));

    story.wish(A, B, C);

    story.awaitView(A, B, C);
    assertThat(story.stateOf("x", C)).isEqualTo(story.stateOf("x", A));
  }

  @Test
  void itKeepsItsDataWhileAnotherReplicaMoves() {
    story.wish(A, C, D);

    story.awaitMove();

    story.runFor(ofSeconds(5));
    assertThat(hasStopped()).isTrue();
  }

  private boolean hasStopped() {
    return story.node(C).status(0).waitingFor().contains("stopped");
  }
}
