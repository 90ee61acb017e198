package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's wall clock jumps by an hour while a result, a lease and a delay are running. */
final class ClockJumpScenariosTest extends DeviceStory {
  private static final Duration TERM = Duration.ofSeconds(10);

  private Call claim;
  private Duration dueAt;

  @BeforeEach
  void setTimers() {
    enqueue(A, "leased");
    dueAt = story.now().plus(TERM);
    claim = robot.write(A, Verbs.claim("leased", TERM));
    story.await(claim);
    succeed(
        manager, A, Verbs.enqueue(Queues.PICK, Verbs.task("delayed").setDelayMs(TERM.toMillis())));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, -1", "3, 1", "3, -1"})
  void onTheSequencerOrAFollower(int node, int hours) {
    jump(new NodeId(node), hours);

    assertTimersEndOnTime();
    assertThat(causes()).isEmpty();
    story.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void onTheNodeThatTakesOver(int hours) {
    jump(B, hours);
    story.crash(A);
    story.runUntil("B is the sequencer", () -> story.sequencer().equals(Optional.of(B)));

    assertTimersEndOnTime();
    story.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void duringAPowerCut(int hours) {
    story.reboot(ALL);
    jump(A, hours);
    coldStartAfter(Duration.ZERO);

    assertNothingEndsEarly();
    story.finish();
  }

  private void jump(NodeId node, int hours) {
    story.node(node).jumpWallClock(Duration.ofHours(hours).toMillis());
  }

  private void assertNothingEndsEarly() {
    runTo(dueAt.minusMillis(100));
    assertThat(story.resend(claim, C).getReplayed()).isTrue();
    assertThat(story.stateOf("leased", C)).isEqualTo(TaskState.CLAIMED);
    assertThat(story.stateOf("delayed", C)).isEqualTo(TaskState.DELAYED);
  }

  private void assertTimersEndOnTime() {
    assertNothingEndsEarly();
    runTo(dueAt.plusSeconds(1));
    assertThat(story.stateOf("leased", C)).isEqualTo(TaskState.OVERDUE);
    assertThat(story.stateOf("delayed", C)).isEqualTo(TaskState.READY);
  }
}
