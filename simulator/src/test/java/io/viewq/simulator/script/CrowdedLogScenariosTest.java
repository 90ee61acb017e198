package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Tuning;
import io.viewq.group.message.Message.Chunk;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.disk.SimulatedDisk;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** C copies a snapshot slowly, while a bulk load would fill the log's hard cap many times over. */
final class CrowdedLogScenariosTest extends DeviceStory {
  private static final Duration REPRIEVE = Duration.ofSeconds(30);
  private static final LogLimits LIMITS =
      new LogLimits(16 << 10, 16 << 10, 64 << 10, 320 << 10, 32 << 10, (int) REPRIEVE.toMillis());
  private static final int CAP_KIBIBYTES = (int) (LIMITS.hardBytes() / KIBIBYTE);

  private Duration nextChunkAt = Duration.ZERO;
  private int refusals;
  private int tasks;

  CrowdedLogScenariosTest() {
    super(new Setup(5, 1, Tuning.DEFAULT, LIMITS, 600_000, 1 << 20, 1_000, 200, 500));
  }

  @Test
  void enqueuesAreSlowedUntilTheFirstCopyIsDoneAndClaimsAreNot() {
    beginTransfer(Duration.ofMillis(200));
    while (refusals == 0 && tasks < CAP_KIBIBYTES) {
      offerTask();
    }
    assertThat(story.send(robot.prepare(Verbs.claim()), B).await().hasClaims()).isTrue();
    while (!story.isReady(C) && tasks < 3 * CAP_KIBIBYTES) {
      offerTask();
    }

    assertThat(story.isReady(C)).as("C has caught up under the load").isTrue();
    assertThat(snapshotsInstalledOn(C)).hasSize(1);
    assertThat(refusals).isPositive();

    story.runFor(Duration.ofSeconds(1));
    refusals = 0;
    while (tasks < 2 * CAP_KIBIBYTES) {
      offerTask();
    }
    assertThat(refusals).isZero();
    story.finish();
  }

  @Test
  void aHopelesslySlowReplicaNeitherStopsEnqueuesNorFillsTheDisks() {
    beginTransfer(Duration.ofSeconds(4));
    Duration began = story.now();
    while (tasks < 2 * CAP_KIBIBYTES) {
      offerTask();
    }

    assertThat(snapshotsInstalledOn(C)).isEmpty();
    assertThat(story.now().minus(began)).isBetween(REPRIEVE.dividedBy(2), REPRIEVE.plusSeconds(5));
    nextChunkAt = Duration.ofDays(-1);
    story.finish();
  }

  @Test
  void aCopyThatOutlastsItsReprieveEndsAtALaterTry() {
    beginTransfer(Duration.ofMillis(1_100));
    while (!story.isReady(C) && story.now().compareTo(REPRIEVE.multipliedBy(10)) < 0) {
      int before = tasks;
      offerTask();
      if (tasks > before) {
        succeed(manager, A, Verbs.cancel("t" + before)); // Or each copy would be longer.
      }
    }

    assertThat(snapshotsInstalledOn(C)).hasSizeGreaterThan(1);
    assertThat(story.isReady(C)).as("C has caught up under the load").isTrue();
    nextChunkAt = Duration.ofDays(-1);
    story.finish();
  }

  private void beginTransfer(Duration chunkGap) {
    outgrowTheLog();
    story.intercept(packets().of(Chunk.class, _ -> !isChunkDue(chunkGap)));
    story.wipe(C);
    story.start(C);
    story.awaitSent("the transfer is under way", packets().of(Chunk.class, it -> it.chunk() == 1));
  }

  private boolean isChunkDue(Duration gap) {
    boolean due = story.now().compareTo(nextChunkAt) >= 0;
    if (due && !nextChunkAt.isNegative()) {
      nextChunkAt = story.now().plus(gap);
    }
    return due;
  }

  private void offerTask() {
    var enqueue = manager.prepare(Verbs.enqueue(Queues.PUT, Verbs.task("t" + tasks, KIBIBYTE)));
    if (story.send(enqueue, A).await().getFailure().getCode() == ErrorCode.OVERLOADED) {
      refusals++;
      story.runFor(Duration.ofMillis(200));
    } else {
      tasks++;
      story.runFor(Duration.ofMillis(2));
    }
    SimulatedDisk disk = story.node(A).disk();
    assertThat(disk.totalBytes() - disk.freeBytes())
        .isLessThan(LIMITS.hardBytes() + 4L * LIMITS.segmentBytes());
  }
}
