package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Tuning;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** About half of the processes have room for only a few deliveries that are not yet applied. */
final class TightMemoryScenariosTest extends DeviceStory {

  TightMemoryScenariosTest() {
    super(Setup.plain(5).with(new Tuning(71, 2_201, 79)));
  }

  @Test
  void aReplicaThatCatchesUpDoesNotWaitForItsDispatchersTicks() {
    for (int round = 0; round < 6; round++) {
      story.crash(E);
      story.start(E);
      story.awaitView(ALL);
      story.node(E).setApplyBlocked(true);
      for (int task = 0; task < 120; task++) {
        enqueue(A, round + "-" + task);
      }
      story.runFor(Duration.ofMillis(1_500));
      assertThat(story.isReady(E)).isFalse();

      story.node(E).setApplyBlocked(false);
      Duration began = story.now();
      story.runUntil("E has caught up", () -> story.isReady(E));

      assertThat(story.now().minus(began)).isLessThan(Duration.ofMillis(500));
    }
    story.finish();
  }
}
