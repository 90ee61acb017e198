package io.viewq.state.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.tasks.LogVersion;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the state machine at level 2 to that of release 0.4.0, beside which it can run. */
class SameAsFrozenReleaseTest {
  @Test
  void bothReleasesMakeTheSameOfAnyLog(@TempDir Path classes) throws Exception {
    try (ReleaseClasses release = ReleaseClasses.frozen(classes)) {
      assertThat(MixedGroupRun.runSeeds(100, release, LogVersion.V7))
          .contains("version 4", "version 6");
    }
  }
}
