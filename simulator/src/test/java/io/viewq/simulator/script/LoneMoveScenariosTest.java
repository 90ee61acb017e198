package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static io.viewq.simulator.script.Scenario.G;
import static io.viewq.simulator.script.Scenario.H;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View.Cause;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import org.junit.jupiter.api.Test;

/** A group of one moves through a roster of two, in which each replica needs the other. */
final class LoneMoveScenariosTest extends MoveStory {
  LoneMoveScenariosTest() {
    super(1);
  }

  @Test
  void itGrowsAndShrinksOneSeatAtATime() {
    enqueue(A, "x");
    moveTo(A, B, C);
    moveTo(B, C, D, E, F);
    moveTo(G, H, B);
    moveTo(A);

    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void theReleaseNeedsAMajorityOfTheViewBeforeIt() {
    Interception lost = story.intercept(packets().to(A).carrying(Cause.RELEASED));
    story.wish(B);
    story.awaitLogged(B, view -> view.cause() == Cause.RELEASED);
    story.crash(A, B);
    story.start(B);
    lost.lift();

    assertNoViewForms(B);
    story.finish();
  }

  /** B's disk does not show that the release became stable, and A is no longer there to answer. */
  @Test
  void theRecordShowsThatAReleaseIsOver() {
    story.wish(B);
    story.awaitSent("A holds the release", packets().from(B).carrying(Cause.RELEASED));
    story.awaitLogged(B, view -> view.cause() == Cause.RELEASED);
    story.node(B).setDiskStalled(true);
    awaitDropped(A);
    story.crash(B);
    story.node(B).setDiskStalled(false);
    story.start(B);

    story.awaitView(B);
    story.finish();
  }
}
