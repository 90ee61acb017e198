package io.viewq.state.tasks;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Runs seeds of {@link MixedRun}. {@code -Dviewq.modelSeeds=N} runs more, and {@code
 * -Dviewq.firstSeed=N} others.
 */
class EveryVerbTest {
  private static final int STEPS = 250;

  @Test
  void replicasAgreeAndStaySoundUnderAnyMixOfVerbs() {
    runSeeds(200, run -> run.takeSteps(STEPS));
  }

  @Test
  void andSoTheyDoOnceTasksHaveSeveralLocksAndLocksHaveCapacities() {
    VerbTally tally =
        runSeeds(
            50,
            run -> {
              run.takeSteps(STEPS / 10);
              run.shareLocks();
              run.takeSteps(STEPS);
            });
    tally.assertSuccessOf(VerbTally.OF_SHARED_LOCKS);
  }

  @Test
  void andOnceOrdersChange() {
    VerbTally tally =
        runSeeds(
            50,
            run -> {
              run.takeSteps(STEPS / 10);
              run.changeOrders();
              run.takeSteps(STEPS);
              run.checkTagListings();
            });
    tally.assertSuccessOf(VerbTally.OF_CHANGING_ORDERS);
  }

  @Test
  void andWhileTheZoneIsSplitOffAndPurged() {
    runSeeds(
        30,
        run -> {
          run.shareLocks();
          run.changeOrders();
          run.takeSteps(STEPS);
        },
        MixedRun::splitOff);
  }

  private static VerbTally runSeeds(long usualSeeds, Consumer<MixedRun> steps) {
    return runSeeds(usualSeeds, steps, MixedRun::finishJobs);
  }

  private static VerbTally runSeeds(
      long usualSeeds, Consumer<MixedRun> steps, Consumer<MixedRun> ending) {
    VerbTally tally = new VerbTally();
    long first = Long.getLong("viewq.firstSeed", 0);
    for (long seed = first; seed < first + Long.getLong("viewq.modelSeeds", usualSeeds); seed++) {
      try {
        MixedRun run = new MixedRun(seed, tally);
        steps.accept(run);
        ending.accept(run);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    tally.assertSuccessOf(VerbTally.OF_ONE_TASK);
    tally.assertSuccessOf(VerbTally.OF_MANY_TASKS);
    return tally;
  }
}
