package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes restart when a lease and a delay have run for long in a group without a write. */
final class QuietTimeScenariosTest extends DeviceStory {
  private static final Duration TERM = Duration.ofSeconds(100);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheOutageIsLost(boolean isPowerCut) {
    Duration dueAt = story.now().plus(TERM);
    hold("leased", TERM);
    succeed(
        manager, A, Verbs.enqueue(Queues.PICK, Verbs.task("delayed").setDelayMs(TERM.toMillis())));
    story.runFor(Duration.ofMillis(85_900));
    long before = remainingLease();

    Duration stoppedAt = story.now();
    if (isPowerCut) {
      story.reboot(ALL);
    } else {
      story.crash(ALL);
    }
    story.start(ALL);
    assertThat(remainingLease()).isLessThanOrEqualTo(before);
    Duration outage = story.now().minus(stoppedAt);

    runTo(dueAt.minusMillis(100));
    assertThat(story.stateOf("delayed", C)).isEqualTo(TaskState.DELAYED);
    runTo(dueAt.plus(outage).plusMillis(1_500));
    assertThat(story.stateOf("delayed", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  private long remainingLease() {
    return story.await(story.call(C, Verbs.getWorker("robot"))).getWorker().getHeld(0).getLeaseMs();
  }
}
