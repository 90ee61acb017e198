package io.viewq.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Journal;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.log.LogLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedLogTest {
  private static final LogLimits LIMITS = LogLimits.TINY;
  private static final int BUSY = 0;
  private static final int QUIET = 1;

  private final Machine machine = new Machine(7);

  @BeforeEach
  void start() throws IOException {
    machine.start();
  }

  private Journal journal(int group) {
    return machine.log().journal(group);
  }

  private void churn(long wantedIndex) {
    for (int i = 0; i < 300; i++) {
      machine.append(BUSY, 2000);
      machine.checkpoint(BUSY, wantedIndex);
    }
    machine.settle();
  }

  @Test
  void oneSyncServesAllGroups() {
    long before = machine.log().syncs();
    List<Integer> synced = new ArrayList<>();
    for (int group : List.of(3, 1, 2)) {
      journal(group).append(1, new byte[10]);
      journal(group).sync(() -> synced.add(group));
    }
    machine.settle();

    assertThat(synced).containsExactly(3, 1, 2);
    assertThat(machine.log().syncs()).isEqualTo(before + 1);
  }

  @Test
  void aSegmentThatFillsInFewSyncsSparesTheNextItsZeros() throws IOException {
    assertThat(unwrittenBytes()).isZero();
    fillSegmentsQuickly();
    assertThat(unwrittenBytes()).isGreaterThan(LogLimits.TINY.segmentBytes() / 2);

    int entries = (int) journal(BUSY).lastIndex();
    machine.losePower();
    assertThat(machine.start().standing()).isEqualTo(DiskCondition.UNPROVEN);
    assertThat(machine.read(BUSY, 1, entries, Integer.MAX_VALUE)).hasSize(entries);
  }

  /** Holes read as zeros, so such a batch is whole on the disk although its write failed. */
  @Test
  void aBatchThatFoundNoRoomForItsLastZerosIsNotTakenForDamage() throws IOException {
    fillSegmentsQuickly();
    long index = journal(BUSY).lastIndex();
    machine.disk.setFull(true);
    journal(BUSY).append(++index, new byte[2_000]);
    machine.steps(100);
    journal(BUSY).append(++index, new byte[LogLimits.TINY.segmentBytes()]);
    machine.steps(100);
    assertThat(machine.log().isOutOfSpace()).isTrue();
    machine.disk.setFull(false);
    machine.settle();

    assertThat(machine.start().standing()).isEqualTo(DiskCondition.PROVEN);
    assertThat(journal(BUSY).lastIndex()).isEqualTo(index);
  }

  private void fillSegmentsQuickly() throws IOException {
    while (machine.segments().size() < 6) {
      machine.append(BUSY, 8_000);
    }
  }

  private long unwrittenBytes() throws IOException {
    long fileBytes = 0;
    for (String segment : machine.segments()) {
      fileBytes += machine.contents(segment).length;
    }
    return Math.max(0, fileBytes - (machine.disk.totalBytes() - machine.disk.freeBytes()));
  }

  @Test
  void aDroppedGroupPinsNothingAndIsGoneAfterARestart() throws IOException {
    journal(7).saveState(new byte[1]);
    machine.append(7, 10);
    List<String> calls = new ArrayList<>();
    journal(7).read(1, 1, 100, _ -> calls.add("read"));
    machine.log().drop(7, () -> calls.add("dropped"));
    churn(Long.MAX_VALUE);
    machine.start();

    assertThat(calls).containsExactly("dropped");
    assertThat(machine.log().groups()).containsExactly(BUSY);
    assertThat(machine.log().sizeBytes()).isLessThan(LogLimits.TINY.hardBytes());
  }

  @Test
  void aGroupThatIsDroppedAndHeldAgainHasOnlyItsNewEntries() throws IOException {
    journal(7).saveState(new byte[1]);
    machine.append(7, 10);
    machine.append(7, 10);
    machine.log().drop(7, () -> {});
    machine.settle();
    machine.append(7, 20);
    machine.start();

    assertThat(journal(7).recoveredState()).isEmpty();
    assertThat(machine.read(7, 1, 2, 100)).map(entry -> entry.length).containsExactly(20);
  }

  @Test
  void anIdleLogCallsBackWithoutWriting() {
    long before = machine.log().syncs();
    AtomicBoolean synced = new AtomicBoolean();
    journal(BUSY).sync(() -> synced.set(true));
    machine.settle();

    assertThat(synced).isTrue();
    assertThat(machine.log().syncs()).isEqualTo(before);
  }

  @Test
  void aReadEndsAtItsIndexOrItsBytes() {
    for (int index = 1; index <= 3000; index++) {
      journal(BUSY).append(index, new byte[10]);
    }
    machine.settle();

    assertThat(machine.read(BUSY, 500, 2500, 1 << 20)).hasSize(2001);
    assertThat(machine.read(BUSY, 500, 2500, 15_000)).hasSize(1500);
    assertThat(machine.read(BUSY, 500, 2500, 1)).hasSize(1);
  }

  @Test
  void savedEntriesAreTrimmedToTheSoftBudget() {
    churn(Long.MAX_VALUE);

    assertThat(machine.log().sizeBytes()).isBetween(LIMITS.softBytes() / 2, LIMITS.softBytes());
    assertThat(machine.read(BUSY, 1, 300, 1)).isEmpty();
    assertThat(machine.read(BUSY, journal(BUSY).firstIndex(), 300, 1)).hasSize(1);
  }

  @Test
  void whileAllArePresentTheLogReusesItsSegmentsAndDoesNotGrow() throws IOException {
    restartWithALargeBudget();
    churn(Long.MAX_VALUE);

    assertThat(machine.log().sizeBytes()).isLessThanOrEqualTo(2L * LIMITS.segmentBytes());
    assertThat(machine.disk.exists("log/unused")).isTrue();

    long firstIndex = journal(BUSY).firstIndex();
    machine.log().setAllPresent(false);
    churn(Long.MAX_VALUE);

    assertThat(journal(BUSY).firstIndex()).isEqualTo(firstIndex);
  }

  @Test
  void noSegmentIsReusedWhoseEntriesAreWantedOrUnsaved() throws IOException {
    restartWithALargeBudget();
    churn(1);
    assertThat(journal(BUSY).firstIndex()).isEqualTo(1);

    journal(BUSY).release(/* savedIndex= */ 1, Long.MAX_VALUE);
    machine.steps(1_000);
    assertThat(journal(BUSY).firstIndex()).isEqualTo(1);
  }

  private void restartWithALargeBudget() throws IOException {
    machine.limits =
        new LogLimits(16 << 10, LIMITS.segmentBytes(), 1 << 30, 1 << 30, 32 << 10, 600_000);
    machine.start();
    machine.log().setAllPresent(true);
  }

  @Test
  void wantedEntriesAreKeptUpToTheHardCap() {
    churn(0);

    assertThat(machine.log().sizeBytes())
        .isBetween(LIMITS.hardBytes() - LIMITS.segmentBytes(), LIMITS.hardBytes());
  }

  @Test
  void entriesThatAreNotSavedAreNeverTrimmed() {
    for (int i = 0; i < 300; i++) {
      machine.append(BUSY, 2000);
    }

    assertThat(machine.log().sizeBytes()).isGreaterThan(LIMITS.hardBytes());
    assertThat(journal(BUSY).firstIndex()).isEqualTo(1);
  }

  @Test
  void aQuietGroupKeepsItsStateAndPositionWithoutPinningTheLog() throws IOException {
    journal(QUIET).saveState(new byte[] {42});
    machine.append(QUIET, 100);
    machine.checkpoint(QUIET, 1);
    churn(Long.MAX_VALUE);
    machine.start();

    assertThat(machine.log().sizeBytes()).isLessThanOrEqualTo(LIMITS.softBytes());
    assertThat(journal(QUIET).recoveredState().orElseThrow()).containsExactly(42);
    assertThat(journal(QUIET).lastIndex()).isEqualTo(1);
  }

  @Test
  void aGroupThatCannotSaveKeepsItsEntriesWithoutPinningTheLog() throws IOException {
    journal(QUIET).append(1, new byte[] {1});
    journal(QUIET).append(2, new byte[] {2});
    churn(Long.MAX_VALUE);
    machine.start();

    assertThat(machine.log().sizeBytes()).isLessThanOrEqualTo(LIMITS.softBytes());
    assertThat(journal(QUIET).replay(1))
        .toIterable()
        .containsExactly(new byte[] {1}, new byte[] {2});
  }

  @Test
  void aWaitingGroupWithMoreThanItsShareOfEntriesDoesNotPinTheLog() {
    for (int i = 0; i < 30; i++) {
      machine.append(QUIET, 3_000);
    }
    churn(Long.MAX_VALUE);
    churn(Long.MAX_VALUE);

    assertThat(machine.log().sizeBytes()).isLessThan(2 * LIMITS.hardBytes());
  }

  @Test
  void aGroupThatSavesOrWritesWhileItIsCarriedKeepsItsEntries() throws IOException {
    List<byte[]> entries = new ArrayList<>(appendUnsaved(30));
    int saved = 0;
    for (int steps = 0; steps < 120; steps++) {
      growUnsaved();
      machine.checkpoint(BUSY, Long.MAX_VALUE);
      machine.steps(steps);
      if (steps % 2 == 0) {
        entries.add(Arrays.copyOf(new byte[] {(byte) steps}, 3_000));
        journal(QUIET).append(entries.size(), entries.getLast());
      } else {
        journal(QUIET).release(++saved, Long.MAX_VALUE);
      }
      machine.settle();
      machine.steps(1_000);

      assertThat(journal(QUIET).replay(saved + 1))
          .toIterable()
          .containsExactlyElementsOf(entries.subList(saved, entries.size()));
    }
    assertThat(journal(BUSY).firstIndex()).as("the log was trimmed").isGreaterThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 14})
  void manyWaitingGroupsAreCarriedByTurnsAndTheLogThenRests(int waiting) throws IOException {
    for (int group = 1; group <= waiting; group++) {
      machine.append(group, 30_000);
    }
    for (int i = 0; i < 6; i++) {
      churn(Long.MAX_VALUE);
    }
    machine.steps(5_000);

    assertThat(machine.log().sizeBytes())
        .isLessThan(Math.max(2 * LIMITS.hardBytes(), 3L * waiting * journal(QUIET).sizeBytes()));
    long syncs = machine.log().syncs();
    machine.steps(5_000);
    assertThat(machine.log().syncs()).as("an idle log rests").isEqualTo(syncs);
    machine.losePower();
    machine.start();
    for (int group = 1; group <= waiting; group++) {
      assertThat(journal(group).replay(1).next()).hasSize(30_000);
    }
  }

  @Test
  void aStoppedGroupKeepsMoreThanItsShareOfEntriesWithoutPinningTheLog() throws IOException {
    for (int group = 2; group < 16; group++) {
      journal(group).saveState(new byte[1]);
    }
    machine.append(QUIET, 30_000);
    churn(Long.MAX_VALUE);
    churn(Long.MAX_VALUE);
    machine.start();

    assertThat(machine.log().sizeBytes()).isLessThan(2 * LIMITS.hardBytes());
    assertThat(journal(QUIET).replay(1).next()).hasSize(30_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 200})
  void aStoppedGroupWithVeryManyUnsavedEntriesDoesNotPinTheLog(int count) throws IOException {
    List<byte[]> entries = appendUnsaved(count);
    for (int i = 0; i < 6; i++) {
      churn(Long.MAX_VALUE);
    }

    assertThat(machine.log().sizeBytes())
        .isLessThan(Math.max(2 * LIMITS.hardBytes(), 3 * journal(QUIET).sizeBytes()));
    assertThat(journal(QUIET).replay(1)).toIterable().containsExactlyElementsOf(entries);
    machine.steps(5_000);
    long syncs = machine.log().syncs();
    machine.steps(5_000);
    assertThat(machine.log().syncs()).as("an idle log rests").isEqualTo(syncs);
    machine.start();
    assertThat(journal(QUIET).replay(1)).toIterable().containsExactlyElementsOf(entries);
  }

  @Test
  void entriesThatAreCarriedInPartsOutlastAPowerCutAtAnyStep() throws IOException {
    List<byte[]> entries = new ArrayList<>(appendUnsaved(30));
    machine.start();
    int carried = 0;
    for (int steps = 0; steps < 150; steps++) {
      if (machine.log().sizeBytes() < 2 * LIMITS.hardBytes()) {
        carried++;
        growUnsaved();
      }
      machine.checkpoint(BUSY, Long.MAX_VALUE);
      machine.steps(steps);
      if (steps % 5 == 0) {
        entries.set(entries.size() - 1, new byte[] {(byte) steps});
        journal(QUIET).append(entries.size(), entries.getLast());
        machine.settle();
      }
      machine.losePower();
      machine.start();

      assertThat(journal(QUIET).replay(1)).toIterable().containsExactlyElementsOf(entries);
    }
    assertThat(carried).isBetween(3, 140);
  }

  /** The busy group's next checkpoint then leaves the quiet one's entries to be carried. */
  private void growUnsaved() {
    while (machine.log().sizeBytes() < 2 * LIMITS.hardBytes()) {
      machine.append(BUSY, 10_000);
    }
  }

  private List<byte[]> appendUnsaved(int count) {
    List<byte[]> entries = new ArrayList<>();
    for (int index = 1; index <= count; index++) {
      entries.add(Arrays.copyOf(new byte[] {(byte) index}, 3_000));
      journal(QUIET).append(index, entries.getLast());
      machine.settle();
    }
    return entries;
  }

  @Test
  void aCheckpointIsDueByBytes() {
    machine.append(BUSY, (int) LIMITS.checkpointBytes() / 2);
    assertThat(machine.log().isCheckpointDue()).isFalse();
    machine.append(BUSY, (int) LIMITS.checkpointBytes() / 2);
    assertThat(machine.log().isCheckpointDue()).isTrue();
    machine.log().checkpointBegun();
    assertThat(machine.log().isCheckpointDue()).isFalse();
  }

  @Test
  void aFullDiskStallsWritesUntilSpaceIsFreed() {
    AtomicBoolean synced = new AtomicBoolean();
    machine.disk.setFull(true);
    journal(BUSY).append(1, new byte[100_000]);
    journal(BUSY).sync(() -> synced.set(true));
    machine.steps(1000);
    assertThat(synced).isFalse();
    assertThat(machine.log().isOutOfSpace()).isTrue();
    assertThat(machine.log().pendingBytes()).isGreaterThan(100_000);
    assertThat(machine.log().oldestWaitMillis()).isGreaterThan(1000);

    machine.disk.setFull(false);
    machine.settle();
    assertThat(synced).isTrue();
    assertThat(machine.log().isOutOfSpace()).isFalse();
    assertThat(machine.log().oldestWaitMillis()).isZero();
    assertThat(machine.failures).isEmpty();
  }

  @Test
  void aDemandedSyncIsMadeThoughNothingIsWritten() throws IOException {
    machine.append(BUSY, 10);
    machine.settle();
    long before = machine.log().syncs();

    assertThat(machine.log().demandSync()).isEqualTo(before + 1);
    machine.steps(100);

    assertThat(machine.log().syncs()).isEqualTo(before + 1);
    assertThat(machine.log().oldestWaitMillis()).isZero();
    machine.append(BUSY, 10);
    machine.settle();
    machine.losePower();
    assertThat(machine.start().standing()).isEqualTo(DiskCondition.UNPROVEN);
    assertThat(machine.read(BUSY, 1, 2, Integer.MAX_VALUE)).hasSize(2);
  }

  @Test
  void aFailedSyncIsReportedAndNeverAcknowledged() {
    machine.settle();
    AtomicBoolean synced = new AtomicBoolean();
    machine.disk.setFailingSyncs(true);
    journal(BUSY).append(1, new byte[1]);
    journal(BUSY).sync(() -> synced.set(true));
    machine.settle();
    machine.disk.setFailingSyncs(false);
    machine.settle();

    assertThat(machine.failures).hasSize(1);
    assertThat(synced).isFalse();
  }
}
