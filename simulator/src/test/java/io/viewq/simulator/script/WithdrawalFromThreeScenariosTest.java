package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View.Cause;
import io.viewq.group.message.Message.Append;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * A replica of three lags and wants to give up its data, which the group may or may not be able to
 * spare.
 */
final class WithdrawalFromThreeScenariosTest extends MoveStory {
  WithdrawalFromThreeScenariosTest() {
    super(3);
  }

  @Test
  void aReplicaStaysOnceAnotherHasLostItsDisk() {
    leaveBehind();
    story.wipe(B);
    story.start(B);

    keepTryingToWithdraw();
    story.finish();
  }

  @Test
  void aReplicaStaysWhileItsGroupShrinks() {
    leaveBehind();
    story.wish(C);
    awaitDelivered(Cause.WISHED);

    keepTryingToWithdraw();
    story.finish();
  }

  @Test
  void aMoveDoesNotCountOnAReplicaThatMayHaveJustWithdrawn() {
    leaveBehind();
    story.runFor(Duration.ofMillis(600));
    Interception unheard = story.intercept(packets().from(C));
    assertThat(story.node(C).withdraw(0)).isTrue();
    story.wish(C);
    story.runFor(Duration.ofSeconds(1));

    unheard.lift();
    story.finish();
  }

  @Test
  void aReplicaThatHasBeenRemovedMayWithdrawDuringAMove() {
    story.crash(D);
    story.wish(A, B, D);
    story.node(C).setDiskStalled(true);
    awaitDelivered(Cause.REMOVED);
    story.runFor(Duration.ofSeconds(1));

    assertThat(story.node(C).withdraw(0)).isTrue();
    story.finish();
  }

  @Test
  void thePowerMayFailWhileAReplicaHasNoRoomToComeBack() {
    leaveBehind();
    story.runFor(Duration.ofMillis(600));
    assertThat(story.node(C).withdraw(0)).isTrue();
    story.runFor(Duration.ofSeconds(2));

    story.reboot(A, B, C);
    story.start(A, B, C);

    story.runUntil("A and B serve", () -> story.isReady(A) && story.isReady(B));
    assertThat(causes()).contains(Cause.FULL_ROSTER);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
    story.finish();
  }

  /** C still hears from the sequencer, but gets no more entries. */
  private void leaveBehind() {
    story.intercept(packets().to(C).of(Append.class, it -> !it.entries().isEmpty()));
    enqueue(A, "x");
  }

  /** Begins once the news has had time to reach C. The story's end shows whether harm was done. */
  private void keepTryingToWithdraw() {
    story.runFor(Duration.ofMillis(300));
    for (int i = 0; i < 100; i++) {
      story.node(C).withdraw(0);
      story.runFor(Duration.ofMillis(20));
    }
  }
}
