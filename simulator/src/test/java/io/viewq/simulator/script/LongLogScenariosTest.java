package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Tuning;
import io.viewq.simulator.cluster.Setup;
import io.viewq.storage.log.LogLimits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
