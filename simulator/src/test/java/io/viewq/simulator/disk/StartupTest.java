package io.viewq.simulator.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.storage.DataDirectory;
import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.RefusedException;
import io.viewq.storage.identity.SyncMark;
import io.viewq.storage.identity.Witness.Testimony;
import io.viewq.storage.log.LogLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartupTest {
  /** Lies within the entry that each test begins with. */
  private static final int IN_FIRST_ENTRY = 1000;

  private final Machine machine = new Machine(3);
  private Incarnation first;

  @BeforeEach
  void startAndWrite() throws IOException {
    DataDirectory directory = machine.start();
    assertThat(directory.standing()).isEqualTo(DiskCondition.BLANK);
    first = directory.incarnation();
    machine.append(0, 2000);
    machine.admit(0);
  }

  private void assertStartsBlank(String reason) throws IOException {
    DataDirectory directory = machine.start();
    assertThat(directory.standing()).isEqualTo(DiskCondition.BLANK);
    assertThat(directory.reason()).contains(reason);
    assertThat(directory.incarnation().disk()).isNotEqualTo(first.disk());
    assertThat(directory.log().journal(0).lastIndex()).isZero();
  }

  /** A node that has given its groups away is never admitted again, and goes by this alone. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aDiskStaysAdmittedThroughAPowerCut(long seed) throws IOException {
    Machine admitted = new Machine(seed);
    admitted.start();
    admitted.append(0, 100);
    admitted.admit(0);

    admitted.losePower();

    assertThat(admitted.start().admissions().hasAny()).isTrue();
  }

  @Test
  void aCrashedProcessKeepsItsIncarnation() throws IOException {
    DataDirectory directory = machine.start();

    assertThat(directory.standing()).isEqualTo(DiskCondition.PROVEN);
    assertThat(directory.incarnation()).isEqualTo(first);
  }

  @Test
  void aRebootKeepsTheLogAndTheDiskIdButNotTheStartId() throws IOException {
    machine.losePower();
    DataDirectory directory = machine.start();

    assertThat(directory.standing()).isEqualTo(DiskCondition.UNPROVEN);
    assertThat(directory.incarnation().disk()).isEqualTo(first.disk());
    assertThat(directory.incarnation().start()).isNotEqualTo(first.start());
    assertThat(directory.log().journal(0).lastIndex()).isEqualTo(1);
    assertThat(machine.start().incarnation()).isEqualTo(directory.incarnation());
  }

  @Test
  void aWipedDiskIsBlank() throws IOException {
    machine.disk.wipe();

    assertStartsBlank("empty");
  }

  @Test
  void anOldDiskIsBlank() throws IOException {
    SimulatedDisk.Image image = machine.disk.image();
    machine.append(0, 1);
    machine.disk.restore(image);

    assertStartsBlank("old");
  }

  @Test
  void oneImageRestoredTwiceIsNotProvenTheSecondTime() throws IOException {
    SimulatedDisk.Image image = machine.disk.image();
    machine.disk.restore(image);
    assertThat(machine.start().standing()).isEqualTo(DiskCondition.PROVEN);
    machine.disk.restore(image);

    assertStartsBlank("old");
  }

  @Test
  void anImageFromBeforeARebootIsBlank() throws IOException {
    SimulatedDisk.Image image = machine.disk.image();
    machine.losePower();
    machine.start();
    machine.disk.restore(image);

    assertStartsBlank("was synced");
  }

  @Test
  void aWitnessThatHasMissedARunIsOnlyStale() throws IOException {
    Testimony stale = machine.witness.testimony().orElseThrow();
    machine.witness.reboot();
    machine.start();
    machine.witness.swear(stale);

    assertStartsUnprovenWithItsLog();
  }

  @Test
  void aWitnessThatHasMissedTheChangeOfADiskIsOnlyStale() throws IOException {
    Testimony stale = machine.witness.testimony().orElseThrow();
    machine.witness.reboot();
    machine.disk.wipe();
    first = machine.start().incarnation();
    machine.append(0, 1);
    machine.admit(0);
    machine.witness.swear(stale);

    assertStartsUnprovenWithItsLog();
  }

  @Test
  void aLogThatIsCutShortIsDamageEvenWithNoOtherEvidence() throws IOException {
    cutFirstSegment(IN_FIRST_ENTRY);

    assertStartsBlank("cut short");
  }

  @ParameterizedTest
  @ValueSource(ints = {IN_FIRST_ENTRY, 61})
  void aLogOfAnEarlierReleaseThatIsCutShortIsDamage(int sizeBytes) throws IOException {
    giveSegmentsTheFormerHeader();
    cutFirstSegment(sizeBytes);

    assertStartsBlank("cut short");
  }

  @Test
  void aLogOfAnEarlierReleaseMayEndInsideABatchThatWasMakingItGrow() throws IOException {
    String segment = machine.segments().getFirst();
    int preparedBytes = machine.contents(segment).length;
    machine.start();
    appendBeforeASegmentIsReady(2, 2 * preparedBytes);
    for (String later : machine.segments().subList(1, machine.segments().size())) {
      machine.disk.delete(later);
    }
    assertThat(machine.contents(segment).length).isGreaterThan(2 * preparedBytes);
    giveSegmentsTheFormerHeader();
    cutFirstSegment(preparedBytes);

    assertStartsUnprovenWithItsLog();
  }

  @Test
  void aSegmentOfAnEarlierReleaseMayBeSmallerThanTheOneBeforeItHasGrown() throws IOException {
    machine.limits = new LogLimits(16 << 10, 128 << 10, 1 << 20, 1 << 20, 1 << 20, 1);
    machine.disk.wipe();
    machine.witness.reboot();
    first = machine.start().incarnation();
    appendBeforeASegmentIsReady(1, 70_000);
    machine.append(1, 1);
    String second = machine.segments().get(1);
    assertThat(machine.contents(second)).hasSize(32 << 10);
    machine.start();
    appendBeforeASegmentIsReady(2, 70_000);
    machine.disk.delete(machine.segments().get(2));
    giveSegmentsTheFormerHeader();
    cutSegment(second, 40 << 10);

    assertStartsUnprovenWithItsLog();
  }

  private void appendBeforeASegmentIsReady(int index, int bytes) {
    machine.log().journal(0).append(index, new byte[bytes]);
    machine.log().commit();
    machine.settle();
  }

  private void giveSegmentsTheFormerHeader() throws IOException {
    for (String segment : machine.segments()) {
      ByteBuffer bytes = ByteBuffer.wrap(machine.contents(segment)).putInt(8, 1).putInt(12, 0);
      replace(segment, bytes.putInt(28, Checksums.crc(bytes.array(), 0, 28)).array());
    }
  }

  private void cutFirstSegment(int sizeBytes) throws IOException {
    cutSegment(machine.segments().getFirst(), sizeBytes);
  }

  private void cutSegment(String segment, int sizeBytes) throws IOException {
    replace(segment, Arrays.copyOf(machine.contents(segment), sizeBytes));
    machine.disk.delete(SyncMark.FILE);
    machine.witness.reboot();
  }

  private void replace(String path, byte[] contents) throws IOException {
    try (DiskFile file = machine.disk.create(path)) {
      file.write(ByteBuffer.wrap(contents), 0);
    }
  }

  @Test
  void theMarkShowsAfterARebootThatABadLastBatchIsNotTorn() throws IOException {
    machine.flipBit(machine.segments().getFirst(), IN_FIRST_ENTRY);
    machine.witness.reboot();

    assertStartsBlank("was synced");
  }

  @Test
  void theMarkShowsAfterARebootThatTheNewestSegmentsAreMissing() throws IOException {
    for (int i = 0; i < 4; i++) {
      machine.append(0, 10_000);
    }
    for (String segment : machine.segments().subList(1, machine.segments().size())) {
      machine.disk.delete(segment);
    }
    machine.witness.reboot();

    assertStartsBlank("was synced");
  }

  @Test
  void theMarkShowsAfterARebootThatTheLogsEndHasBeenZeroed() throws IOException {
    machine.append(0, 1);
    String segment = machine.segments().getFirst();
    byte[] bytes = machine.contents(segment);
    Arrays.fill(bytes, IN_FIRST_ENTRY, bytes.length, (byte) 0);
    replace(segment, bytes);
    machine.witness.reboot();

    assertStartsBlank("was synced");
  }

  @Test
  @KnownIssue("a recycled segment's sector that did not land may hold any bytes, even these")
  void damageToABatchThatWasSyncedJustBeforeAPowerCutGoesUnnoticed() throws IOException {
    appendJustBeforeAPowerCut();
    machine.flipBit(machine.segments().getFirst(), IN_FIRST_ENTRY + 2000);

    assertStartsWithoutThatBatch();
  }

  @Test
  @KnownIssue("until its mark is durable, such a batch is bit for bit a torn one")
  void aLostSectorOfABatchThatWasSyncedJustBeforeAPowerCutGoesUnnoticed() throws IOException {
    appendJustBeforeAPowerCut();
    String segment = machine.segments().getFirst();
    byte[] bytes = machine.contents(segment);
    Arrays.fill(bytes, 3072, 3584, (byte) 0);
    replace(segment, bytes);

    assertStartsWithoutThatBatch();
  }

  private void assertStartsWithoutThatBatch() throws IOException {
    DataDirectory directory = machine.start();
    assertThat(directory.standing()).isEqualTo(DiskCondition.UNPROVEN);
    assertThat(directory.log().journal(0).lastIndex()).isOne();
  }

  private void appendJustBeforeAPowerCut() throws IOException {
    byte[] durableMark = machine.contents(SyncMark.FILE);
    machine.append(0, 2000);
    replace(SyncMark.FILE, durableMark);
    machine.witness.reboot();
  }

  @Test
  void theWitnessShowsThatABadLastBatchIsNotTorn() throws IOException {
    machine.flipBit(machine.segments().getFirst(), IN_FIRST_ENTRY);

    assertStartsBlank("was synced");
  }

  @Test
  void aLaterBatchShowsThatABadOneIsNotTorn() throws IOException {
    machine.append(0, 1);
    machine.flipBit(machine.segments().getFirst(), IN_FIRST_ENTRY);
    machine.losePower();

    assertStartsBlank("damaged before batch");
  }

  @Test
  void aMissingSegmentIsDamage() throws IOException {
    for (int i = 0; i < 10; i++) {
      machine.append(0, 10_000);
    }
    machine.disk.delete(machine.segments().get(1));
    machine.witness.reboot();

    assertStartsBlank("is missing");
  }

  @Test
  void aStoreOlderThanTheTrimmedLogIsDamage() throws IOException {
    for (int i = 0; i < 20; i++) {
      machine.append(0, 10_000);
      machine.checkpoint(0, Long.MAX_VALUE);
    }
    machine.savedIndexes.put(0, 1L);

    assertStartsBlank("the store is old");
  }

  @Test
  void damageFoundWhileRunningIsNeverServedAndMakesTheNextStartBlank() throws IOException {
    machine.flipBit(machine.segments().getFirst(), IN_FIRST_ENTRY);
    assertThat(machine.read(0, 1, 1, 1)).isEmpty();
    assertThat(machine.failures).singleElement().isInstanceOf(DamageException.class);
    machine.flipBit(machine.segments().getFirst(), IN_FIRST_ENTRY);
    machine.losePower();

    assertStartsBlank("the last run found damage");
    machine.admit(0);
    assertThat(machine.start().standing()).isEqualTo(DiskCondition.PROVEN);
  }

  @Test
  void aBlankStartThatCrashesAtAnyStepStillSetsTheOldLogAside() throws IOException {
    String segment = machine.segments().getFirst();
    machine.flipBit(segment, IN_FIRST_ENTRY);
    machine.disk.create("damaged").close();
    byte[] oldLog = machine.contents(segment);
    SimulatedDisk.Image damaged = machine.disk.image();
    for (int trial = 0; trial < 500; trial++) {
      machine.disk.restore(damaged);
      startThroughCrashes();

      DataDirectory directory = machine.start();
      assertThat(directory.incarnation().disk()).isNotEqualTo(first.disk());
      assertThat(directory.log().journal(0).lastIndex()).isZero();
      assertThat(machine.contents("set-aside/1/" + segment)).isEqualTo(oldLog);
      assertThat(machine.disk.list("set-aside")).containsExactly("1");
    }
  }

  private void startThroughCrashes() throws IOException {
    for (int crash = 0; crash < 3; crash++) {
      machine.disk.crashAfter(machine.random.nextInt(40));
      try {
        machine.start();
      } catch (SimulatedDisk.Crash _) {
        if (machine.random.nextBoolean()) {
          machine.losePower();
        }
      }
    }
    machine.disk.cancelCrash();
  }

  @Test
  void whatWasSetAsideIsNeverReplaced() throws IOException {
    machine.disk.createDirectory("set-aside");
    machine.disk.createDirectory("set-aside/log"); // As version 0.1.0 left it.
    List<byte[]> identities = new ArrayList<>();
    for (int time = 1; time <= 11; time++) {
      machine.flipBit("identity", 3);
      identities.add(machine.contents("identity"));
      assertStartsBlank("the old contents are in set-aside/" + time);
    }

    assertThat(machine.disk.exists("set-aside/log")).isTrue();
    for (int time = 1; time <= 11; time++) {
      assertThat(machine.disk.list("set-aside/" + time)).containsExactly("identity", "log");
      assertThat(machine.contents("set-aside/" + time + "/identity"))
          .isEqualTo(identities.get(time - 1));
    }
  }

  @Test
  void theRealDiskIsStillProvenAfterAnyNumberOfStartsOnAWrongPath() throws IOException {
    SimulatedDisk.Image real = machine.disk.image();
    machine.disk.wipe();
    for (int slip = 0; slip < 3; slip++) {
      assertThat(machine.start().standing()).isNotEqualTo(DiskCondition.PROVEN);
      machine.append(0, 1);
      assertThat(machine.disk.exists("set-aside")).isFalse();
      SimulatedDisk.Image wrong = machine.disk.image();

      machine.disk.restore(real);
      assertThat(machine.start().incarnation()).isEqualTo(first);
      real = machine.disk.image();
      machine.disk.restore(wrong);
    }
  }

  @Test
  void anOldImageIsStillFoundOutAfterAStartOnAWrongPath() throws IOException {
    SimulatedDisk.Image image = machine.disk.image();
    machine.append(0, 1);
    machine.disk.wipe();
    machine.start();
    machine.disk.restore(image);

    assertStartsBlank("was synced");
  }

  @Test
  void theRealDiskIsKeptIfItIsMountedOnlyAfterTheNodeHasBooted() throws IOException {
    SimulatedDisk.Image real = machine.disk.image();
    machine.disk.wipe();
    for (int boot = 0; boot < 2; boot++) {
      machine.losePower();
      machine.start();
    }
    machine.disk.restore(real);

    assertStartsUnprovenWithItsLog();
  }

  @Test
  void aDiskIsUnprovenOnceSomeGroupHasAdmittedAnother() throws IOException {
    SimulatedDisk.Image real = machine.disk.image();
    machine.disk.wipe();
    machine.start();
    machine.append(1, 1);
    machine.admit(0);
    machine.disk.restore(real);

    assertStartsUnprovenWithItsLog();
  }

  @Test
  void aDiskIsSetAsideOnceEveryGroupHasAdmittedAnother() throws IOException {
    SimulatedDisk.Image real = machine.disk.image();
    machine.disk.wipe();
    machine.start();
    machine.admit(0);
    machine.start();
    machine.disk.restore(real);

    assertStartsBlank("admitted another data directory");
  }

  @Test
  void aDiskIsKeptIfTheOtherNeverHeardOfOneOfItsGroups() throws IOException {
    machine.append(1, 1);
    SimulatedDisk.Image real = machine.disk.image();
    machine.disk.wipe();
    machine.start();
    machine.admit(0);
    machine.disk.restore(real);

    assertStartsUnprovenWithItsLog();
  }

  @Test
  void aNewDiskIsWitnessedWithAllItsSyncsFromItsAdmission() throws IOException {
    machine.disk.wipe();
    machine.start();
    SimulatedDisk.Image early = machine.disk.image();
    machine.append(0, 1);
    machine.admit(0);
    machine.disk.restore(early);

    assertStartsBlank("was synced");
  }

  private void assertStartsUnprovenWithItsLog() throws IOException {
    DataDirectory directory = machine.start();
    assertThat(directory.standing()).isEqualTo(DiskCondition.UNPROVEN);
    assertThat(directory.incarnation().disk()).isEqualTo(first.disk());
    assertThat(directory.incarnation().start()).isNotEqualTo(first.start());
    assertThat(directory.log().journal(0).lastIndex()).isOne();
  }

  @Test
  void anotherNodesDirectoryIsRefusedUntouched() {
    machine.disk.crashAfter(0);

    assertThatThrownBy(() -> machine.start(new Owner("test", new NodeId(2))))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("belongs to node n1 of cluster test");
    assertThatThrownBy(() -> machine.start(new Owner("other", new NodeId(1))))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void anUnknownFormatIsRefusedUntouched() throws IOException {
    String text = "viewq data format 2\nanything\n";
    int crc = Checksums.crc(text.getBytes(UTF_8), 0, text.length());
    try (DiskFile file = machine.disk.create("identity")) {
      file.write(UTF_8.encode(text + "checksum %08x\n".formatted(crc)), 0);
    }
    machine.disk.crashAfter(0);

    assertThatThrownBy(machine::start)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("format 2");
  }
}
