package io.viewq.lab.scenario;

import io.viewq.admin.local.Inspector.View;
import io.viewq.admin.local.LocalNode;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.lab.stage.ViewHistory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Random nodes are frozen for a moment. Each pause may move that node's roles and bring them back,
 * and nothing else. Pauses are judged one by one, since a group remembers only its last views.
 */
final class Pauses implements Script {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final int SHORTEST_GAP_MILLIS = 500;
  private static final int LONGEST_GAP_MILLIS = 3_500;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    stage.trials(
        _ -> {
          Waits waits = stage.waitsDuring(() -> pauseAtRandom(stage));
          stage.gauge("p99, ms").record(waits.p99Millis());
          stage.gauge("longest wait, ms").record(waits.longestMillis());
        });
  }

  private static void pauseAtRandom(Stage stage) throws IOException, InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    List<LocalNode> nodes = stage.cluster().nodes();
    Instant end = Instant.now().plus(stage.setup().duration());
    Map<Integer, View> before = stage.inspector().views();
    long pauses = 0;
    long removed = 0;
    long fromOthers = 0;
    long mostChanges = 0;
    for (; Instant.now().isBefore(end); pauses++) {
      LocalNode node = nodes.get(random.nextInt(nodes.size()));
      node.pauseFor(PAUSE);
      Thread.sleep(random.nextInt(SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS));
      ViewHistory views = stage.viewsSince(before);
      removed += views.membersRemovedExcept(Set.of());
      fromOthers += views.takeoversExceptFrom(Set.of(node.name()));
      mostChanges = Math.max(mostChanges, views.mostViewChangesInAGroup());
      before = views.after();
    }
    stage.gauge("pauses").count(pauses);
    stage.gauge("members removed").atMost(0).count(removed);
    stage.gauge("takeovers from a node that was not paused").atMost(1).count(fromOthers);
    stage.gauge("most view changes in a group for one pause").atMost(2).count(mostChanges);
  }
}
