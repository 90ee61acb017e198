package io.viewq.state.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.tasks.LogVersion;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds the state machine at level 3 to that of release 0.5.0, beside which it runs during an
 * upgrade. It needs a build of that release, so {@code scripts/check-upgrade entries} runs it.
 */
@Tag("manual")
@EnabledIfEnvironmentVariable(named = "VIEWQ_LAST_RELEASE", matches = ".+")
class SameAsLastReleaseTest {
  @Test
  void bothReleasesMakeTheSameOfAnyLog(@TempDir Path classes) throws Exception {
    Path checkout = Path.of(System.getenv("VIEWQ_LAST_RELEASE"));
    try (ReleaseClasses release = ReleaseClasses.last(checkout, classes)) {
      assertThat(MixedGroupRun.runSeeds(200, release, LogVersion.V8)).contains("RESUMED");
    }
  }
}
