package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Crowding;
import io.viewq.simulator.observe.Observation.Erased;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One node's store outgrows its disk, while the others have room. */
final class SmallDiskScenariosTest extends DeviceStory {
  @Test
  void aPausedSequencerLogsNothingMoreAndIsReplaced() {
    story.node(A).setCrowding(Crowding.NEARLY_FULL);
    story.runFor(Duration.ofSeconds(3));
    long logged = story.syncedIndex(A);
    enqueue(B, "x");
    story.runFor(Duration.ofSeconds(3));

    assertThat(story.sequencer().orElseThrow()).isNotEqualTo(A);
    assertThat(story.syncedIndex(A)).isEqualTo(logged);

    story.node(A).setCrowding(Crowding.NONE);
    story.runUntil("it has caught up", () -> story.isReady(A));
    assertThat(story.seen(Erased.class)).as("compaction made room in time").isEmpty();
    story.finish();
  }

  @Test
  void aReplicaThatWasGivenUpIsCopiedOnlyOnceTheDiskHasRoom() {
    giveUpCAndLeaveItsDiskLow();

    story.node(C).setCrowding(Crowding.NONE);
    story.runUntil("it votes again", () -> story.isReady(C));
    story.crash(A, B);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void itIsCopiedToALowDiskIfTheOthersAreLowToo() {
    giveUpCAndLeaveItsDiskLow();

    Stream.of(A, B, D).forEach(node -> story.node(node).setCrowding(Crowding.LOW));
    story.runUntil("it votes again", () -> story.isReady(C));
    Stream.of(A, B, C, D).forEach(node -> story.node(node).setCrowding(Crowding.NONE));
    story.finish();
  }

  @Test
  void orOnceMostOfTheReserveHasStayedFreeForAMinute() {
    giveUpCAndLeaveItsDiskLow();

    story.runFor(Duration.ofSeconds(45));

    assertThat(story.isReady(C)).isTrue();
    story.node(C).setCrowding(Crowding.NONE);
    story.finish();
  }

  @Test
  @KnownIssue("copies leave most of the reserve for finishing tasks")
  void itIsNotCopiedIfItFitsOnlyDeeperInTheReserve() {
    giveUpCAndLeaveItsDiskLow();
    story.node(C).setCrowding(Crowding.VERY_LOW);

    story.runFor(Duration.ofSeconds(90));

    assertThat(story.isReady(A)).isTrue();
    assertThat(story.node(C).isRunning()).isTrue();
    assertThat(story.isReady(C)).isFalse();
  }

  private void giveUpCAndLeaveItsDiskLow() {
    outgrowTheLog();
    story.node(C).setCrowding(Crowding.NEARLY_FULL);
    story.runFor(Duration.ofSeconds(1));
    enqueue(A, "x");
    story.runUntil("C gives its replica up", () -> !story.seen(Erased.class).isEmpty());
    story.node(C).setCrowding(Crowding.LOW);
    story.runFor(Duration.ofSeconds(30));
    assertThat(snapshotsInstalledOn(C)).isEmpty();
  }
}
