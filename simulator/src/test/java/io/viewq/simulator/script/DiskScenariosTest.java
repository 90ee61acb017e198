package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Interception;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DiskScenariosTest {
  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");

  @Test
  void aWipedNodeDoesNotCompleteAMajorityThatLacksAWrite() {
    Interception toDAndE = story.intercept(packet -> List.of(D, E).contains(packet.to()));
    story.await(device.enqueue(A, "x"));
    assertThat(story.syncedIndex(C)).isGreaterThan(story.syncedIndex(D));
    List<View> viewsBefore = story.views();

    story.partition(A, B);
    story.wipe(C);
    story.start(C);
    toDAndE.lift();
    story.runFor(Duration.ofSeconds(30));
    assertThat(story.views()).isEqualTo(viewsBefore);

    story.mend();
    story.awaitView(A, B, C, D, E);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aClaimSurvivesAPowerCutJustAfterItsAcknowledgement() {
    story.await(device.enqueue(A, "x"));
    Call claim = device.claim(A);
    Reply original = story.await(claim);

    story.reboot(A, B, C, D, E);
    story.start(A, B, C, D, E);
    story.awaitView(A, B, C, D, E);

    assertThat(story.views()).extracting(View::cause).contains(View.Cause.COLD_START);
    Reply replay = story.resend(claim, E);
    assertThat(replay.getReplayed()).isTrue();
    assertThat(replay.getClaims()).isEqualTo(original.getClaims());
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.CLAIMED);
    story.finish();
  }

  @Test
  void twoWipedDisksAndAThirdRebootLoseNothing() {
    story.await(device.enqueue(A, "x"));

    story.wipe(A, B);
    story.reboot(C);
    story.start(A, B, C);
    story.awaitView(A, B, C, D, E);

    assertThat(story.views())
        .filteredOn(View::founded)
        .extracting(View::cause)
        .contains(View.Cause.FULL_ROSTER);
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
    story.finish();
  }
}
