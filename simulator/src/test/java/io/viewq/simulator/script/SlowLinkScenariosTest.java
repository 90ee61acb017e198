package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Large messages travel in slices. */
final class SlowLinkScenariosTest extends SlowLinkStory {
  SlowLinkScenariosTest() {
    super(Setup.plain(5));
  }

  @Test
  void aLargeEntryFromAFollowerChangesNoSequencer() {
    settle();
    story.limitBandwidth(BYTES_PER_SECOND);

    story.send(manager.prepare(largeEnqueue()), B);
    story.runFor(Duration.ofSeconds(15));

    assertThat(story.stateOf("large", C)).isEqualTo(TaskState.READY);
    assertThat(causes()).doesNotContain(View.Cause.FAILOVER);
    story.finish();
  }

  @KnownIssue("lag behind large writes is excused, though the others' links are fast")
  @Test
  void aSequencerWhoseNarrowUplinkCarriesOnlyLargeWritesKeepsItsRole() {
    settle();
    story.limitBandwidth(A, MUCH_BYTES_PER_SECOND);

    for (int i = 0; i < 30; i++) {
      story.send(manager.prepare(Verbs.enqueue(Queues.PICK, largeTask("t" + i))), B);
      story.runFor(Duration.ofMillis(600));
    }

    assertThat(story.sequencer()).contains(A);
  }
}
