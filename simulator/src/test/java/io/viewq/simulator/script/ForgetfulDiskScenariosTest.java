package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.disk.SimulatedDisk;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that has lost an acknowledged write must not complete a majority that lacks it. */
final class ForgetfulDiskScenariosTest extends DeviceStory {
  /** How far a rebuild has got. */
  enum Rebuild {
    HALF_A_SNAPSHOT,
    SNAPSHOT_INSTALLED,
    ADMISSION_LOGGED
  }

  @Test
  void aDiskFromBeforeASnapshotLacksNothingThatWasAcknowledged() {
    story.node(C).setDiskFull(true);
    fill(A, 100);
    var image = story.node(C).image();
    int snapshots = snapshotsInstalledOn(C).size();
    for (int i = 0; i < 10 && snapshotsInstalledOn(C).size() == snapshots; i++) {
      var toC = story.intercept(packet -> packet.to().equals(C));
      outgrowTheLog();
      toC.lift();
      story.runFor(Duration.ofSeconds(2));
    }

    assertThat(snapshotsInstalledOn(C)).hasSizeGreaterThan(snapshots);

    story.node(C).rollBack(image);
    story.finish();
  }

  @Test
  void amnesia() {
    Incarnation before = incarnationOf(C);
    Interception toDAndE = enqueueOnThreeNodes("x");

    story.partition(A, B);
    story.wipe(C);
    story.start(C);
    toDAndE.lift();

    assertThat(incarnationOf(C).disk()).isNotEqualTo(before.disk());
    assertTheyWaitForX();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void yesterdaysDisk(boolean rebooted) {
    Incarnation before = incarnationOf(C);
    Node.Image yesterday = story.node(C).image();
    Interception toDAndE = enqueueOnThreeNodes("x");
    long indexOfX = story.syncedIndex(C);

    story.partition(A, B);
    story.node(C).rollBack(yesterday);
    if (rebooted) {
      story.reboot(C);
    }
    story.runFor(Duration.ofMillis(50));
    story.start(C);
    toDAndE.lift();

    // Only the witness can tell that the disk is old, and a reboot silences it.
    assertThat(incarnationOf(C).disk() == before.disk()).isEqualTo(rebooted);
    if (rebooted) {
      assertThat(story.syncedIndex(C)).isLessThan(indexOfX);
    }
    assertTheyWaitForX();
  }

  @Test
  void oneImageRestoredTwiceIsNotProvenTheSecondTime() {
    Incarnation before = incarnationOf(C);
    story.crash(C);
    Node.Image image = story.node(C).image();
    story.node(C).rollBack(image);
    story.start(C);
    story.awaitView(ALL);
    assertThat(incarnationOf(C)).isEqualTo(before);
    Interception toDAndE = enqueueOnThreeNodes("x");

    story.partition(A, B);
    story.node(C).rollBack(image);
    story.start(C);
    toDAndE.lift();

    assertThat(incarnationOf(C).disk()).isNotEqualTo(before.disk());
    assertTheyWaitForX();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlippedBitInTheMiddleOfTheLogIsNotATornTail(boolean rebooted) throws IOException {
    Incarnation before = incarnationOf(C);
    Interception toDAndE = enqueueOnThreeNodes("x");
    enqueue(A, "later");

    story.partition(A, B);
    restartable(C, rebooted);
    assertThat(flipBitInLog(C, "payload of x")).isOne();
    story.start(C);
    toDAndE.lift();

    assertThat(incarnationOf(C).disk()).isNotEqualTo(before.disk());
    assertTheyWaitForX();
  }

  @ParameterizedTest
  @CsvSource({
    "HALF_A_SNAPSHOT, false", "HALF_A_SNAPSHOT, true",
    "SNAPSHOT_INSTALLED, false", "SNAPSHOT_INSTALLED, true",
    "ADMISSION_LOGGED, false", "ADMISSION_LOGGED, true"
  })
  void aRestartDuringARebuildMakesNoVoter(Rebuild reached, boolean rebooted) {
    enqueue(A, "x");
    outgrowTheLog();
    story.wipe(C);
    story.start(C);
    Incarnation blank = incarnationOf(C);
    Interception hindrance = rebuildCUntil(reached);

    story.partition(A, B);
    restartable(C, rebooted);
    story.runFor(Duration.ofMillis(50));
    story.start(C);
    hindrance.lift();

    assertThat(incarnationOf(C).disk()).isEqualTo(blank.disk());
    assertThat(snapshotsInstalledOn(C)).hasSize(reached == Rebuild.HALF_A_SNAPSHOT ? 0 : 1);
    assertTheyWaitForX();
  }

  @Test
  void threeWipedNodesFoundNoNewGroup() {
    enqueue(A, "x");

    story.partition(A, B);
    story.wipe(C, D, E);
    story.start(C, D, E);
    assertNoViewForms(C, D, E);
    assertThat(story.node(C).status(0).waitingFor()).contains("none of [n3, n4, n5] remembers");

    // Two disks cannot show that they hold everything, so only an operator ends the wait.
    story.mend();
    assertNoViewForms(ALL);
    assertThat(story.node(C).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.awaitView(ALL);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void twoOfFourMembersForgetAsTheFifthNodeReturns(boolean wipeB, boolean wipeD) {
    story.crash(E);
    story.awaitView(A, B, C, D);
    enqueue(A, "x");

    story.reboot(B, D);
    if (wipeB) {
      story.wipe(B);
    }
    if (wipeD) {
      story.wipe(D);
    }
    story.start(B, D, E);
    assertThat(story.views().getLast().members()).containsExactly(A, B, C, D);

    story.awaitView(ALL);
    assertThat(story.stateOf("x", E)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void twoWipedDisksAndAThirdRebootLoseNothing() {
    Interception toDAndE = enqueueOnThreeNodes("x");

    story.wipe(A, B);
    story.reboot(C);
    story.start(A, B, C);
    toDAndE.lift();
    story.awaitView(ALL);

    assertThat(causes()).contains(View.Cause.FULL_ROSTER);
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
    story.finish();
  }

  private void assertTheyWaitForX() {
    assertNoViewForms(C, D, E);
    story.mend();
    story.awaitView(ALL);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  private void restartable(NodeId node, boolean rebooted) {
    if (rebooted) {
      story.reboot(node);
    } else {
      story.crash(node);
    }
  }

  /** Runs until C's rebuild is stuck at that stage, and returns what holds it there. */
  private Interception rebuildCUntil(Rebuild stage) {
    List<Packet> admission =
        watch(packet -> packet.to().equals(C) && appends(packet, View.Cause.JOINED));
    Predicate<Packet> goesFurther =
        switch (stage) {
          case HALF_A_SNAPSHOT ->
              it -> it.message() instanceof Message.Chunk chunk && chunk.chunk() > 5;
          case SNAPSHOT_INSTALLED -> _ -> !snapshotsInstalledOn(C).isEmpty();
          case ADMISSION_LOGGED -> it -> !admission.isEmpty() && !admission.contains(it);
        };
    Interception hindrance = story.intercept(it -> it.to().equals(C) && goesFurther.test(it));
    story.runUntil("the rebuild is held up", hindrance::hasCaught);
    story.runFor(Duration.ofMillis(50));
    if (stage == Rebuild.ADMISSION_LOGGED) {
      assertThat(story.views().getLast().cause()).isEqualTo(View.Cause.JOINED);
      assertThat(story.syncedIndex(C)).isEqualTo(story.views().getLast().index());
    }
    assertThat(story.isReady(C)).isFalse();
    return hindrance;
  }

  /** Damages the text in each segment that has it, and returns how many those are. */
  private int flipBitInLog(NodeId node, String text) throws IOException {
    SimulatedDisk disk = story.node(node).diskToDamage();
    int damaged = 0;
    for (String name : disk.list("log")) {
      try (DiskFile segment = disk.open("log/" + name)) {
        byte[] bytes = segment.readAll();
        int offset = new String(bytes, ISO_8859_1).indexOf(text);
        if (offset >= 0) {
          segment.write(ByteBuffer.wrap(new byte[] {(byte) (bytes[offset] ^ 1)}), offset);
          segment.sync();
          damaged++;
        }
      }
    }
    return damaged;
  }
}
