package io.viewq.lab.scenario;

import io.viewq.admin.local.LocalNode;
import io.viewq.lab.cluster.SlowDisk;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.measure.Recorder.Watch;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** The busiest sequencer's node goes on answering, but badly. Devices should soon not notice. */
enum SlowSequencer implements Script {
  CPU,
  /** It stalls for two fifths of the time, mostly briefly, as on a host with other guests. */
  STOLEN_CPU,
  DISK,
  DISTANCE,
  LOSS,
  LINK;

  private static final Duration GRACE = Duration.ofSeconds(5);
  private static final Duration NORMAL_SAMPLE = Duration.ofSeconds(10);
  private static final Duration STOPPED = Duration.ofMillis(90);
  private static final Duration RUNNING = Duration.ofMillis(10);
  private static final Duration ROUND_TRIP = Duration.ofMillis(300);
  private static final int LOST_PERCENT = 10;
  private static final int TARGET_MILLIS = 250;

  boolean needsPrivateNetwork() {
    return this != CPU && this != STOLEN_CPU && this != DISK;
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    LocalNode victim = stage.groups().busiestSequencer();
    stage.trials(
        trial -> {
          if (this == LINK) {
            // It slows all packets a little, so the normal waits must include it too.
            stage.network().countSentBy(victim.address());
          }
          Waits normal = stage.waitsDuring(() -> Thread.sleep(NORMAL_SAMPLE));
          long graceEndNanos = System.nanoTime() + GRACE.toNanos();
          Watch early = stage.fleet().recorder().watch(it -> it.dueNanos() < graceEndNanos);
          Waits late =
              stage.waitsDuring(
                  it -> it.dueNanos() >= graceEndNanos, () -> slow(stage, trial.harm(victim)));
          stage
              .gauge("longest wait in the first 5 s, ms")
              .atMost(TARGET_MILLIS)
              .record(early.close().longestMillis());
          stage
              .gauge("longest wait from then, ms")
              .atMost(TARGET_MILLIS)
              .record(late.longestMillis());
          stage.gauge("normal p99, ms").record(normal.p99Millis());
          stage
              .gauge("p99 after 5 s, times normal")
              .atMost(2)
              .record(late.p99Millis() / normal.p99Millis());
          Waits after = stage.waitsDuring(trial::restoreAndRest);
          stage
              .gauge("longest wait at the return, ms")
              .atMost(TARGET_MILLIS)
              .record(after.longestMillis());
          // A narrow link looks well while it leads nothing, so a fault that lasts is tried once
          // more.
          stage
              .gauge("most changes of sequencer in a group")
              .atMost(this == LINK ? 4 : 2)
              .count(trial.views().mostChangesOfSequencerInAGroup());
        });
  }

  private void slow(Stage stage, LocalNode node) throws IOException, InterruptedException {
    Duration length = GRACE.plus(stage.setup().duration());
    switch (this) {
      case CPU -> starve(node, length, () -> STOPPED, () -> RUNNING);
      case STOLEN_CPU -> starve(node, length, () -> logNormal(10), () -> logNormal(15));
      case DISK -> {
        try (SlowDisk _ = new SlowDisk(node)) {
          Thread.sleep(length);
        }
      }
      case DISTANCE -> stage.network().moveAway(node.address(), ROUND_TRIP);
      case LOSS -> stage.network().losePacketsOf(node.address(), LOST_PERCENT);
      case LINK ->
          stage
              .network()
              .limitCounted(stage.network().countedBytes() / NORMAL_SAMPLE.toSeconds() / 2);
    }
    if (needsPrivateNetwork()) {
      Thread.sleep(length);
      stage.network().mend();
    }
  }

  private static Duration logNormal(double medianMillis) {
    double spread = Math.exp(ThreadLocalRandom.current().nextGaussian());
    return Duration.ofMillis(Math.round(medianMillis * spread));
  }

  private static void starve(
      LocalNode node, Duration length, Supplier<Duration> stopped, Supplier<Duration> running)
      throws IOException, InterruptedException {
    for (Instant end = Instant.now().plus(length); Instant.now().isBefore(end); ) {
      node.pauseFor(stopped.get());
      Thread.sleep(running.get());
    }
  }
}
