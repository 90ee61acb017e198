package io.viewq.state.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.tasks.VerbTally;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds the state machine at level 2 to that of release 0.4.0, beside which it runs during an
 * upgrade. {@code -Dviewq.modelSeeds=N} runs more seeds, and {@code -Dviewq.firstSeed=N} others.
 */
class SameAsLastReleaseTest {
  private static final int SEEDS = 100;
  private static final int ENTRIES = 250;

  @Test
  void bothReleasesMakeTheSameOfAnyLog(@TempDir Path classes) throws Exception {
    VerbTally tally = new VerbTally();
    Set<String> seen = new HashSet<>();
    long first = Long.getLong("viewq.firstSeed", 0);
    try (FrozenRelease release = new FrozenRelease(classes)) {
      for (long seed = first; seed < first + Long.getLong("viewq.modelSeeds", SEEDS); seed++) {
        try {
          new MixedGroupRun(seed, release.newMachine(), tally, seen).run(ENTRIES);
        } catch (RuntimeException | Error e) {
          throw new AssertionError("seed " + seed, e);
        }
      }
    }
    tally.assertSuccessOf(VerbTally.OF_ONE_TASK);
    tally.assertSuccessOf(VerbTally.OF_MANY_TASKS);
    assertThat(seen)
        .contains("DEFERRED", "EXPIRED", "BEGUN", "RUNNING", "REQUEUES_USED_UP", "replay")
        .contains("parent", "child", "surrender", "restore", "version 4", "version 6")
        .contains("event OVERDUE", "event UNBLOCKED", "event DEAD", "event CANCEL_REQUESTED")
        .contains("OPERATION_MISMATCH", "OPERATION_ABORTED", "OPERATION_EXPIRED", "OUT_OF_ORDER")
        .contains("SESSION_SUPERSEDED", "GENERATION_MISMATCH", "FORBIDDEN", "UNAUTHENTICATED")
        .doesNotContain("MALFORMED");
  }
}
