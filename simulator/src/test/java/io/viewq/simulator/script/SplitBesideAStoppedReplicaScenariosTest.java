package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.simulator.cluster.Sites;
import org.junit.jupiter.api.Test;

final class SplitBesideAStoppedReplicaScenariosTest extends SplitStory {
  SplitBesideAStoppedReplicaScenariosTest() {
    super(Sites.ONLY_SHARED);
  }

  @Test
  void theSplitGoesOnWithoutItAndItsNodeCopiesTheChild() {
    enqueue(A, "x");
    story.runFor(ofSeconds(3));
    story.crash(C);
    StoredRows.change(
        story.node(C),
        (_, _, row) -> StoredRows.text(row).contains("payload of x") ? new byte[0] : row);
    story.start(C);
    awaitWhole();
    story.node(C).expectApplyFailure();
    story.await(robot.claim(A));
    story.runUntil("C has stopped", () -> story.node(C).status(0).waitingFor().contains("stopped"));

    move("", zone);
    story.runFor(ofSeconds(45));

    assertThat(story.sites().map().showsFounded(CHILD)).isTrue();
    assertThat(hasInstalled(C, CHILD)).isTrue();
    assertThat(story.node(C).status(CHILD).ready()).isTrue();
    assertThat(story.stateOf("x", C)).isEqualTo(story.stateOf("x", A));
  }
}
