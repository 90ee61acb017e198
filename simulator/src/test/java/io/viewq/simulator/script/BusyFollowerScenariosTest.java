package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower of a busy group lets deliveries gather, even while a claim waits there. */
final class BusyFollowerScenariosTest {
  /** Less than the dispatcher's tick. */
  private static final Duration PROMPTLY = ofMillis(40);

  private final Scenario story = Scenario.ofFive();

  @Test
  void theClaimDoesNotWaitForTheDispatchersTick() {
    assertPromptClaims(20);
  }

  /** So many trials need a steady apply thread, since a drawn one has hiccups of up to 200 ms. */
  @ParameterizedTest
  @ValueSource(ints = {40, 1_000, 8_000})
  void itNeverDoesWithAQuickApplyThreadOrASlowOne(int passMicros) {
    story.node(B).setApplyPass(Duration.of(passMicros, ChronoUnit.MICROS));
    assertPromptClaims(600);
  }

  private void assertPromptClaims(int trials) {
    Session manager = story.openSession("manager");
    Session robot = story.openSession("robot");
    Claim pick = Claim.newBuilder().addQueues(Queues.PICK).build();
    for (int trial = 0; trial < trials; trial++) {
      var claim = robot.write(B, Write.newBuilder().setClaim(pick).setWaitMs(5_000));
      for (int i = 0; i < 10 + trial % 20; i++) {
        story.await(manager.write(A, Verbs.enqueue("other", Verbs.task(trial + "-" + i))));
      }

      story.await(manager.enqueue(A, "wanted-" + trial));
      Duration enqueued = story.now();

      assertThat(story.await(claim).getClaims().getTasksCount()).isEqualTo(1);
      assertThat(story.now().minus(enqueued)).isLessThan(PROMPTLY);
    }
    story.finish();
  }
}
