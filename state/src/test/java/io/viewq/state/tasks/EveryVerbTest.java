package io.viewq.state.tasks;

import org.junit.jupiter.api.Test;

/**
 * Runs seeds of {@link MixedRun}. {@code -Dviewq.modelSeeds=N} runs more, and {@code
 * -Dviewq.firstSeed=N} others.
 */
class EveryVerbTest {
  private static final int STEPS = 250;

  @Test
  void replicasAgreeAndStaySoundUnderAnyMixOfVerbs() {
    VerbTally tally = new VerbTally();
    long first = Long.getLong("viewq.firstSeed", 0);
    for (long seed = first; seed < first + Long.getLong("viewq.modelSeeds", 200); seed++) {
      try {
        MixedRun run = new MixedRun(seed, tally);
        run.takeSteps(STEPS);
        run.finishJobs();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    tally.assertSuccessOf(VerbTally.OF_ONE_TASK);
    tally.assertSuccessOf(VerbTally.OF_MANY_TASKS);
  }
}
