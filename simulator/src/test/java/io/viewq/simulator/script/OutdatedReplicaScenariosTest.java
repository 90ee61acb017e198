package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Incarnation;
import io.viewq.group.View;
import org.junit.jupiter.api.Test;

/** A replica comes back with a clock or a disk that the group has since replaced. */
final class OutdatedReplicaScenariosTest extends DeviceStory {
  /** E's clock has run through an outage that the group's has not counted. */
  @Test
  void aClockOfAnEarlierEpochDoesNotMakeGroupTimeJump() {
    story.partition(E);
    story.reboot(A, B, C, D);
    story.runFor(ofSeconds(20));
    story.start(A, B, C, D);
    story.runUntil("the group is back", () -> causes().contains(View.Cause.COLD_START));
    enqueue(A, "proves how far group time is behind");
    long beforeMillis = story.node(B).delivered(0).timeMillis();
    assertThat(beforeMillis).isLessThan(story.now().toMillis() - 10_000);

    story.crash(A, D);
    story.mend();
    story.runUntil("a flush needs E", () -> causes().contains(View.Cause.FAILOVER));
    enqueue(B, "y");

    assertThat(story.node(B).delivered(0).timeMillis()).isLessThan(beforeMillis + 10_000);
    story.finish();
  }

  @Test
  void aDiskDoesNotVoteAgainOnceAnotherHasBeenAdmittedInItsPlace() {
    Incarnation first = incarnationOf(B);
    story.node(B).switchPath();
    story.start(B);
    story.awaitView(ALL);

    story.node(B).switchPath();
    story.start(B);

    assertThat(incarnationOf(B)).isNotEqualTo(first);
    story.finish();
  }
}
