package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When {@code viewq cluster split} splits a group once more. */
@Tag("slow")
@Timeout(120)
class RepeatedSplitTest extends InProcessClusterScenario {
  @Test
  void aSplitHalvesTheZonesInUseAndIsRepeatedOnlyOnRequest() throws Exception {
    serve(3, "--groups=1");
    List<String> zones = IntStream.range(0, 4).mapToObj(number -> "zone" + number).toList();
    zones.forEach(cluster::enqueue);

    succeed(cluster.viewq("cluster split 0"));
    assertThat(succeed(cluster.viewq("cluster split 0")).out()).contains("--again");
    succeed(cluster.viewq("cluster split 0 --again"));

    cluster.crash(1, 2, 3);
    cluster.start(2, 3);
    for (String zone : zones) {
      assertThat(cluster.readyIn(zone, 2)).isOne();
    }
    assertThat(zones).map(cluster.mapAt(2).zones()::groupOf).containsExactlyInAnyOrder(0, 2, 2, 3);
  }

  @Test
  void noFurtherSplitBeginsWhileTheLastOnesGroupIsOnItsWay() throws Exception {
    serve(4, "--groups=1", "--replicas=3");
    cluster.crash(4);
    succeed(cluster.viewq("cluster split 0 --again --no-wait --force"));
    await(() -> cluster.mapAt(1).hasGroup(2) && cluster.mapAt(1).showsFounded(2));

    assertThat(succeed(cluster.viewq("cluster split 0 --again --no-wait --force --json")).out())
        .containsPattern("\"changed\" *: *false");

    cluster.start(4);
    succeed(cluster.viewq("cluster wait"));
    assertThat(cluster.mapAt(1).splits()).hasSize(1);
  }

  @Test
  void anInterruptedSplitThatHasEndedIsNotMadeOnceMoreByItsRepeat() throws Exception {
    serve(4, "--groups=1", "--replicas=3");
    cluster.crash(4);
    String again = "cluster split 0 --again --force";
    Thread command = Thread.ofPlatform().start(() -> cluster.viewq(again));
    await(() -> cluster.mapAt(1).hasGroup(2) && cluster.mapAt(1).showsFounded(2));
    command.interrupt();
    command.join();
    cluster.start(4);
    succeed(cluster.viewq("cluster wait"));
    succeed(cluster.viewq("cluster split 0"));

    assertThat(succeed(cluster.viewq(again)).err()).contains("did not finish");
    assertThat(cluster.mapAt(1).splits()).hasSize(1);

    succeed(cluster.viewq(again));
    await(() -> cluster.mapAt(1).splits().size() == 2);
    assertThat(succeed(cluster.viewq(again + " --dry-run")).err()).isEmpty();
  }
}
