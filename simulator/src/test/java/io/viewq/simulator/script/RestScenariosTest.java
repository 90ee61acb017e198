package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that have had nothing to do for seconds tick seldom, and no client can tell. */
final class RestScenariosTest {
  private static final Claim PICK = Claim.newBuilder().addQueues(Queues.PICK).build();

  private final Scenario story = Scenario.ofFive();
  private final Session manager = story.openSession("manager");
  private final Session robot = story.openSession("robot");

  @Test
  void theFirstTaskReachesAClaimOnAFollowerAsSoonAsEver() {
    Duration beforeAnyRest = medianWakeUpAfter(ofSeconds(1));
    assertThat(medianWakeUpAfter(ofSeconds(10))).isLessThan(beforeAnyRest.plusMillis(10));
    story.finish();
  }

  @Test
  void aClaimOnAFollowerStopsWaitingOnTime() {
    for (int waitMillis = 10_000; waitMillis < 10_500; waitMillis += 110) {
      Duration began = story.now();
      story.await(robot.write(B, Write.newBuilder().setClaim(PICK).setWaitMs(waitMillis)));
      assertThat(story.now().minus(began).minusMillis(waitMillis)).isLessThan(ofMillis(100));
    }
    story.finish();
  }

  private Duration medianWakeUpAfter(Duration rest) {
    List<Duration> waits = new ArrayList<>();
    for (int trial = 0; trial < 11; trial++) {
      var claim = robot.write(B, Write.newBuilder().setClaim(PICK).setWaitMs(20_000));
      story.runFor(rest.plusMillis(7L * trial));
      story.await(manager.enqueue(A, rest.toSeconds() + "-" + trial));
      Duration enqueued = story.now();
      assertThat(story.await(claim).getClaims().getTasksCount()).isEqualTo(1);
      waits.add(story.now().minus(enqueued));
    }
    return waits.stream().sorted().toList().get(waits.size() / 2);
  }
}
