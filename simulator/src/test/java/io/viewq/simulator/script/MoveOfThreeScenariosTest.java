package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View.Cause;
import io.viewq.group.flush.Consent;
import io.viewq.protocol.wire.TaskState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** D replaces C, which is dead, and itself dies just as it has got the group's fourth seat. */
final class MoveOfThreeScenariosTest extends MoveStory {
  MoveOfThreeScenariosTest() {
    super(3);
  }

  @BeforeEach
  void loseTheLeaverAndTheNewcomer() {
    enqueue(A, "x");
    story.crash(C);
    story.wish(A, B, D);
    story.awaitLogged(A, view -> view.cause() == Cause.SEATED);
    story.crash(D);
    story.runFor(ofSeconds(20));
  }

  @Test
  @ExpectedToFail(
      value = "two of four seats are no majority, and two of four nodes have failed",
      withExceptions = AssertionError.class)
  void theOtherTwoGoOn() {
    assertThat(story.isReady(A)).isTrue();
  }

  @Test
  void theGroupGoesOnOnceEitherIsBack() {
    story.start(D);

    story.awaitView(A, B, D);
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void anOperatorEndsTheWaitIfBothDisksAreGone() {
    story.dismissCheckers();
    story.wipe(D);
    story.start(D);
    story.runFor(ofSeconds(5));

    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();

    story.awaitView(A, B, D);
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.READY);
  }
}
