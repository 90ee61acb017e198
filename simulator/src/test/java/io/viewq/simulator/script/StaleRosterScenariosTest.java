package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static io.viewq.simulator.script.Scenario.G;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View.Cause;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Node;
import org.junit.jupiter.api.Test;

/** Replicas that missed the moves of a group of three find it again, and never go on without it. */
final class StaleRosterScenariosTest extends MoveStory {
  StaleRosterScenariosTest() {
    super(3);
  }

  @Test
  void aSleeperFindsTheGroupAmongStrangers() {
    story.crash(C);
    story.wish(D, E, C);
    story.awaitMove();
    story.wish(F, G, C);
    story.awaitMove();
    enqueue(F, "x");
    story.start(C);
    story.awaitView(C, F, G);

    story.crash(F);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void replicasThatNeverHeardOfTheirReleaseFormNoView() {
    setCutFromRegistry(true, A, B, C);
    story.crash(C);
    setCutFromRegistry(false, A, B);
    story.wish(A, B, D);
    story.awaitMove();
    story.crash(B);
    story.wish(A, D, E);
    story.awaitMove();
    enqueue(A, "x");
    setCutFromRegistry(true, B);
    story.partition(B, C);
    story.start(B, C);

    assertNoViewForms(B, C);
    story.finish();
  }

  /**
   * C slept, B has an old disk, and A looks as if it had lost its own. That is the whole of the
   * first roster, with two of its disks, so only what A's host knows can stop them.
   */
  @Test
  void aReplicaThatIsWantedBackDoesNotReviveItsOldRoster() {
    story.runFor(ofSeconds(2));
    Node.Image oldB = story.node(B).image();
    story.crash(C);
    moveTo(D, E, F);
    enqueue(D, "x");
    awaitDropped(A, B);
    story.runFor(ofSeconds(2)); // Until the new sequencer has forgotten how far A had come.

    story.partition(A, B, C);
    setCutFromRegistry(true, B, C);
    story.node(B).rollBack(oldB);
    story.reboot(B);
    story.start(B, C);
    story.wish(A, B, C);
    awaitDelivered(Cause.WISHED);
    story.runUntil("A has a replica", () -> story.node(A).holds(0));

    assertNoViewForms(A, B, C);
    story.finish();
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
  }

  @Test
  void theFoundersDoNotFoundTheGroupAgainWhenItIsWishedBack() {
    enqueue(A, "x");
    moveTo(D, E, F);
    awaitDropped(A, B, C);
    story.partition(A, B, C);
    story.wish(A, B, C);
    awaitDelivered(Cause.WISHED);
    story.runFor(ofSeconds(1));

    assertNoViewForms(A, B, C);
    story.finish();
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
  }

  @Test
  void theWholeRosterOutlivesALostDiskAndTwoRebootsAfterAMove() {
    enqueue(A, "x");
    moveTo(D, E, F);
    story.wipe(D);
    story.reboot(E, F);
    story.start(D, E, F);
    story.awaitView(D, E, F);

    assertThat(causes()).contains(Cause.FULL_ROSTER);
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.READY);
    story.finish();
  }
}
