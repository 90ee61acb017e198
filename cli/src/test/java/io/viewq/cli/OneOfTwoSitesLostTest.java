package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.Topology;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The lost site has the majority of a shared group, and the other that of the directory. */
@Tag("slow")
@Timeout(180)
class OneOfTwoSitesLostTest extends InProcessClusterScenario {
  @Test
  void theSharedGroupGoesOnFromItsSurvivorAndTheSiteFromItsBackup() throws Exception {
    serve(6, "--sites=wh01,wh01,wh01,wh02,wh02,wh02", "--groups=2", "--site-groups=1");
    Topology map = cluster.mapAt(1);
    int shared = map.zones().groupOf(zoneAtRisk(map));
    String backup = scratch.resolve("backup").toString();
    cluster.enqueue("wh02-a");
    succeed(cluster.viewq("backup " + backup));
    cluster.enqueue(zoneAtRisk(map));
    cluster.enqueue("wh02-a");
    cluster.crash(4, 5, 6);

    String heirs = String.join(",", IntStream.of(7, 8, 9).mapToObj(cluster::address).toList());
    assertThat(succeed(cluster.viewq("cluster replace-site wh02 --yes " + heirs)).out())
        .contains("Groups " + shared + ",4 ");
    for (int node = 7; node <= 9; node++) {
      cluster.install(node, cluster.files());
      succeed(run("restore", "--site=wh02", backup, cluster.home(node).toString()));
      cluster.start(node);
    }
    await(() -> cluster.viewq("recover --yes").exitCode() == 0);

    assertThat(cluster.readyIn(zoneAtRisk(map), 1)).as("enqueued after the backup").isOne();
    assertThat(cluster.readyIn("wh02-a", 1)).isOne();
    succeed(cluster.viewq("cluster wait"));
  }

  private static String zoneAtRisk(Topology map) {
    return IntStream.range(0, 100)
        .mapToObj(number -> "office" + number)
        .filter(
            zone ->
                map.replicasOf(map.zones().groupOf(zone)).stream()
                        .filter(it -> it.number() > 3)
                        .count()
                    == 2)
        .findFirst()
        .orElseThrow();
  }
}
