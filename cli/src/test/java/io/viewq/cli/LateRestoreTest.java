package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.topology.Topology;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
@Timeout(180)
class LateRestoreTest extends InProcessClusterScenario {
  @Test
  void aSkippedHostThatLosesTheDirectorysOnlyCopyNamesTheCommandThatHelps() throws Exception {
    serve(1, "--groups=2");
    List<String> zones = List.of("a", "b", "c", "d");
    zones.forEach(cluster::enqueue);
    String backup = scratch.resolve("backup").toString();
    succeed(cluster.viewq("backup " + backup));
    cluster.close();
    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(2, "--for-restore", "--groups=2", "--replicas=1");
    int keeper =
        Topology.of(NodeFile.read(cluster.home(1)).cluster())
            .directoryReplicas()
            .getFirst()
            .number();
    int other = 3 - keeper;
    succeed(run("restore", backup, cluster.home(other).toString()));
    cluster.start(1, 2);
    await(() -> cluster.isReady(other) && Files.exists(cluster.data(other).resolve("map")));
    cluster.crash(keeper);

    cluster.install(keeper, cluster.files());
    succeed(run("restore", backup, cluster.home(keeper).toString()));
    cluster.start(keeper);

    await(() -> cluster.get(keeper, "/v1/node").toString().contains("viewq recover"));
    succeed(cluster.viewq("recover --yes"));
    for (String zone : zones) {
      assertThat(cluster.readyIn(zone, keeper)).isOne();
    }
  }
}
