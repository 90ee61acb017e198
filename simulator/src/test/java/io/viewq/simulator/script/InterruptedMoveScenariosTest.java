package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Assignment;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.observe.Observation.Departed;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever interrupts a step of a move, nothing is lost and the move is finished. */
final class InterruptedMoveScenariosTest extends MoveStory {
  enum Mishap {
    HOLDERS_CRASH,
    SEQUENCER_CRASHES,
    POWER_CUT,
    HOLDERS_WIPED,
    NEWCOMER_AND_LEAVER_WIPED
  }

  InterruptedMoveScenariosTest() {
    super(5);
  }

  static Stream<Arguments> interruptions() {
    return Stream.of(Cause.WISHED, Cause.ENLISTED, Cause.SEATED, Cause.RELEASED)
        .flatMap(step -> Stream.of(Mishap.values()).map(mishap -> Arguments.of(step, mishap)));
  }

  @ParameterizedTest
  @MethodSource("interruptions")
  void aStepThatOnlyTwoLoggedIsFinishedOrTakenAgain(Cause step, Mishap mishap) {
    enqueue(A, "x");
    Interception lost = story.intercept(packets().to(C, D, E, F).carrying(step));
    View view = logOnAAndB(step);
    switch (mishap) {
      case HOLDERS_CRASH -> story.crash(A, B);
      case SEQUENCER_CRASHES -> story.crash(A);
      case POWER_CUT -> {
        story.reboot(A, B, C, D, E, F);
        story.start(A, B, C, D, E, F);
      }
      case HOLDERS_WIPED -> story.wipe(A, B);
      case NEWCOMER_AND_LEAVER_WIPED -> {
        story.wipe(E, F);
        story.start(E, F);
      }
    }
    lost.lift();

    story.awaitMove();
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    boolean isCut = mishap == Mishap.HOLDERS_CRASH || mishap == Mishap.HOLDERS_WIPED;
    assertThat(story.views().contains(view)).isEqualTo(!isCut);
    story.finish();
  }

  private View logOnAAndB(Cause step) {
    story.wish(A, B, C, D, F);
    View view = story.awaitLogged(B, it -> it.cause() == step);
    story.runFor(ofMillis(20));
    assertThat(story.logs().holdersOf(view)).containsExactly(A, B);
    return view;
  }

  /** Had F simply taken E's seat, each side would hold a majority of one roster. */
  @Test
  void theOldRosterAndTheNewCannotBothGoOn() {
    Interception lost = story.intercept(packets().to(C, D, E).carrying(Cause.SEATED));
    story.wish(A, B, C, D, F);
    View seated = story.awaitLogged(F, it -> it.cause() == Cause.SEATED);
    story.partition(A, B, F);
    lost.lift();
    story.runFor(ofSeconds(5));
    enqueue(C, "x");

    assertThat(story.views()).doesNotContain(seated);
    assertThat(List.of(A, B, F)).noneMatch(story::isReady);
    story.finish();
  }

  @Test
  void aRecruitDoesNotCountInAFlush() {
    story.wish(A, B, C, D, F);
    story.runUntil("F copies", () -> story.node(F).view(0).isPresent());
    setCutFromRegistry(true, A, B, C, D, E);
    story.runFor(ofSeconds(2));
    assertThat(lineup().recruit()).isEqualTo(F);
    story.crash(A, B);
    story.wipe(C);
    story.start(C);

    assertNoViewForms(D, E);
    story.finish();
  }

  @Test
  void aNewcomerWhoseEnlistmentWasCutStillDeparts() {
    Interception lost = story.intercept(packets().to(B, C, D, E).carrying(Cause.ENLISTED));
    story.wish(A, B, C, D, F);
    View enlisted = story.awaitLogged(F, it -> it.cause() == Cause.ENLISTED);
    story.crash(A);
    story.partition(F);
    lost.lift();
    story.wish(A, B, C, D, E);

    awaitDropped(F);
    assertThat(story.views()).doesNotContain(enlisted);
    story.finish();
  }

  /** The word that E is gone reaches its host only after E has been given a seat again. */
  @Test
  void lateNewsOfItsReleaseDoesNotMakeAReplicaDepart() {
    setCutFromRegistry(true, E);
    moveTo(A, B, C, D, F);
    var released = story.node(A).rosterStatus(0).orElseThrow().lineup();
    story.wish(A, B, C, D, E);
    story.awaitMove();
    story.node(E).learn(List.of(new Assignment(released.wish(), released)));
    story.runFor(ofSeconds(2));

    assertThat(story.node(E).assignment(0).names(E)).isFalse();
    assertThat(story.seen(Departed.class)).noneMatch(it -> it.replica().node().equals(E));
    story.finish();
  }
}
