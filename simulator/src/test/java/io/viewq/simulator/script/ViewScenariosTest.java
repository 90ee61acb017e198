package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Interception;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ViewScenariosTest {
  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");

  @Test
  void aViewOfThreeAcknowledgesNothingUntilAllThreeHoldIt() {
    story.crash(D, E);
    story.awaitView(A, B, C);
    long before = story.syncedIndex(C);

    Interception toC = story.intercept(packet -> packet.to().equals(C));
    Call x = device.enqueue(A, "x");
    story.runUntil(
        "A and B hold x", () -> story.syncedIndex(A) > before && story.syncedIndex(B) > before);
    story.runFor(Duration.ofSeconds(2));
    assertThat(x.isDecided()).isFalse();

    toC.release();
    assertThat(story.await(x).hasEnqueued()).isTrue();
    story.finish();
  }

  @Test
  void aMajorityOfTheRosterWaitsForAMajorityOfThePreviousView() {
    story.crash(D, E);
    story.awaitView(A, B, C);
    story.await(device.enqueue(A, "x"));

    story.crash(A, B);
    story.start(D, E);
    Call y = device.enqueue(C, "y");
    story.runFor(Duration.ofSeconds(20));
    assertThat(y.isDecided()).isFalse();
    assertThat(story.resend(y, C).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);

    story.start(A);
    story.await(y);
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void theCutKeepsWhatOnlyOneSurvivorHolds() {
    Interception toDAndE = story.intercept(packet -> List.of(D, E).contains(packet.to()));
    story.await(device.enqueue(A, "x"));
    assertThat(story.syncedIndex(C))
        .isGreaterThan(Math.max(story.syncedIndex(D), story.syncedIndex(E)));

    story.crash(A, B);
    toDAndE.lift();
    story.awaitView(C, D, E);

    assertThat(story.stateOf("x", E)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aSequencerWithAStalledDiskIsReplacedAlthoughItsHeartbeatsGoOn() {
    story.node(A).setDiskStalled(true);
    Call x = device.enqueue(B, "x");

    story.runUntil("another is the sequencer", () -> !story.sequencer().orElse(A).equals(A));

    assertThat(story.await(x).hasEnqueued()).isTrue();
    story.finish();
  }
}
