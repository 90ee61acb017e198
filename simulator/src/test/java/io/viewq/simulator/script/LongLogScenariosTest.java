package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Tuning;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log is never trimmed here, so a wiped replica could always redo it from the start. */
final class LongLogScenariosTest extends DeviceStory {
  LongLogScenariosTest() {
    super(
        new Setup(
            5, 1, Tuning.DEFAULT, LogLimits.forDisk(1L << 30), 600_000, 1 << 20, 1_000, 200, 500));
  }

  @ParameterizedTest
  @CsvSource({"100, 0", "5100, 1"})
  void aBlankReplicaRedoesAShortLogButCopiesTheStateOfALongOne(int claims, int snapshots) {
    for (int i = 0; i < claims; i++) {
      story.await(robot.claim(A));
    }

    story.wipe(C);
    story.start(C);
    story.awaitView(ALL);

    assertThat(snapshotsInstalledOn(C)).hasSize(snapshots);
    story.finish();
  }

  /** A small disk may hold the state, and not the backlog that the log would take it through. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlankReplicaCopiesTheStateOfAFewLargeEntries(boolean afterAFlush) {
    for (int i = 0; i < 6; i++) {
      succeed(manager, A, Verbs.enqueue(Queues.PUT, Verbs.task("t" + i, 250 * KIBIBYTE)));
    }

    story.wipe(C);
    if (afterAFlush) {
      story.crash(A, B, D);
      story.start(C);
      story.runFor(Duration.ofSeconds(1));
      story.start(A, B, D);
    } else {
      story.start(C);
    }
    story.runUntil("it is ready", () -> story.isReady(C));

    assertThat(snapshotsInstalledOn(C)).hasSize(1);
    story.finish();
  }
}
