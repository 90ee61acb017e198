package io.viewq.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Invariant;
import io.viewq.storage.identity.DiskCondition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the real log against a model through seeded faults. {@code -Dseeds=N} runs more of them. */
class LogCrashTest {
  private static final int SEEDS = Integer.getInteger("seeds", 150);

  /** In 7688, an entry was trimmed while it was being carried forward, and then came back. */
  private static final long[] SEEDS_THAT_FAILED = {7688};

  private interface Scenario {
    void run(Trial trial) throws IOException;
  }

  /** A machine with three groups, of which the last is nearly silent. */
  private static final class Trial {
    final Machine machine;
    final List<JournalModel> models;

    Trial(long seed) throws IOException {
      machine = new Machine(seed);
      models = IntStream.range(0, 3).mapToObj(group -> new JournalModel(machine, group)).toList();
      machine.start();
    }

    void work() {
      for (int steps = machine.random.nextInt(1500); steps > 0; steps--) {
        models.get(machine.random.nextInt(150) == 0 ? 2 : machine.random.nextInt(2)).act();
        machine.step();
        if (machine.random.nextInt(300) == 0) {
          machine.disk.setFull(machine.random.nextInt(3) == 0);
        }
      }
      machine.disk.setFull(false);
    }

    void syncAll() {
      models.forEach(JournalModel::sync);
      machine.settle();
      models.forEach(JournalModel::checkAllAnswered);
    }

    /** Dies between tasks or within one, and perhaps again while starting. */
    void crashAndRestart() throws IOException {
      boolean rebooted = false;
      machine.disk.crashAfter(machine.random.nextInt(200));
      try {
        work();
      } catch (SimulatedDisk.Crash _) {
        machine.disk.setFull(false);
      }
      DiskCondition standing = null;
      while (standing == null) {
        if (machine.random.nextBoolean()) {
          machine.losePower();
          rebooted = true;
        }
        machine.disk.crashAfter(machine.random.nextInt(25));
        try {
          standing = machine.start().standing();
        } catch (SimulatedDisk.Crash _) {
          // Start again.
        }
      }
      machine.disk.cancelCrash();
      assertThat(standing).isEqualTo(rebooted ? DiskCondition.UNPROVEN : DiskCondition.PROVEN);
    }

    void checkRecovered() {
      models.forEach(JournalModel::checkRecovered);
    }
  }

  private static void forEachSeed(Scenario scenario) {
    for (long seed :
        LongStream.concat(LongStream.of(SEEDS_THAT_FAILED), LongStream.range(0, SEEDS)).toArray()) {
      try {
        scenario.run(new Trial(seed));
      } catch (IOException | RuntimeException | AssertionError | Invariant.Violation e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void crashesAndPowerCutsKeepAllThatWasSyncedAndNeverLookLikeDamage() {
    forEachSeed(
        trial -> {
          for (int life = 0; life < 8; life++) {
            trial.crashAndRestart();
            trial.checkRecovered();
          }
          trial.work();
          trial.syncAll();
          assertThat(trial.machine.failures).isEmpty();
        });
  }

  @Test
  void aFlippedBitMakesTheNodeBlankOrChangesNothing() {
    List<DiskCondition> standings = new ArrayList<>();
    forEachSeed(
        trial -> {
          trial.work();
          trial.syncAll();
          trial.machine.disk.flipBit();
          standings.add(trial.machine.start().standing());
          if (standings.getLast() != DiskCondition.BLANK) {
            trial.checkRecovered();
          }
        });
    assertThat(standings).contains(DiskCondition.BLANK).doesNotContain(DiskCondition.UNPROVEN);
  }

  @Test
  void theModelNoticesALostWrite() throws IOException {
    Trial trial = new Trial(1);
    SimulatedDisk.Image early = trial.machine.disk.image();
    trial.work();
    trial.syncAll();
    trial.machine.disk.restore(early);
    trial.machine.witness.reboot();
    trial.machine.start();

    assertThatThrownBy(trial::checkRecovered).hasMessageContaining("holds a prefix of its writes");
  }
}
