package io.viewq.lab.scenario;

import io.viewq.admin.local.Reshaper;
import io.viewq.cluster.topology.MapChange;
import io.viewq.lab.load.ZoneShare;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.measure.Recorder;
import io.viewq.lab.measure.Sample;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * The busiest zone gets a group of its own, and in each further trial the next one. The other zones
 * are measured for the duration before, during the move, and for the duration after it, in which
 * both groups delete each other's tasks.
 */
final class ZoneMove implements Script {
  private static final int LONGEST_WAIT_MILLIS = 500;
  private static final int MOST_TIMES_NORMAL = 2;
  private static final Duration MOVE_LIMIT = Duration.ofMinutes(30);

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    for (ZoneShare share :
        stage.setup().workload().shares().stream().limit(stage.setup().trials()).toList()) {
      stage.markTrial(System.currentTimeMillis());
      stage.gauge("tasks of the moved zone").count(share.backlog());
      measure(stage, share.zone());
    }
  }

  private static void measure(Stage stage, String zone) throws IOException, InterruptedException {
    Predicate<Sample> isOwn = sample -> sample.zoneHash() == zone.hashCode();
    Stage.Action pause = () -> Thread.sleep(stage.setup().duration());
    Waits normal = stage.waitsDuring(isOwn.negate(), pause);
    Recorder.Watch own = stage.fleet().recorder().watch(isOwn);
    Waits during = stage.waitsDuring(isOwn.negate(), () -> move(stage, zone));
    Waits after = stage.waitsDuring(isOwn.negate(), pause);
    stage.fleet().awaitAnswers(own.stop());

    stage
        .gauge("the zone's longest wait, ms")
        .atMost(LONGEST_WAIT_MILLIS)
        .record(own.close().longestMillis());
    stage.gauge("other zones' p99 before, ms").record(normal.p99Millis());
    stage
        .gauge("other zones' p99 during, times normal")
        .atMost(MOST_TIMES_NORMAL)
        .record(during.p99Millis() / normal.p99Millis());
    stage
        .gauge("other zones' p99 after, times normal")
        .atMost(MOST_TIMES_NORMAL)
        .record(after.p99Millis() / normal.p99Millis());
    stage
        .gauge("other zones' longest wait, ms")
        .record(Math.max(during.longestMillis(), after.longestMillis()));
  }

  private static void move(Stage stage, String zone) throws IOException, InterruptedException {
    Reshaper reshaper = stage.cluster().reshaper();
    long startNanos = System.nanoTime();
    reshaper.change(new MapChange.MoveZones(List.of(zone), ""));
    Stage.await("the zone to move", MOVE_LIMIT, reshaper::isSettled);
    stage.gauge("time spent moving, s").record((System.nanoTime() - startNanos) / 1e9);
  }
}
