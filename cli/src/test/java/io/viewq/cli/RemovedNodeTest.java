package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.node.Removal;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(120)
class RemovedNodeTest {
  @Test
  void aReplacedNodeThatBootsFromAnImageStopsKeepsItsDataAndStaysStopped(@TempDir Path scratch)
      throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(scratch)) {
      cluster.init(3, "--groups=1");
      cluster.start(1, 2, 3);
      cluster.awaitReady();
      cluster.enqueue("dock");
      cluster.crash(3);
      Path image = cluster.image(3);
      await(() -> cluster.viewq("cluster replace n3 " + cluster.address(4)).exitCode() == 0);
      cluster.install(4, cluster.files());
      cluster.start(4);
      succeed(cluster.viewq("cluster wait"));

      cluster.install(3, image);
      cluster.start(3);
      cluster.awaitEnd(Removal.class, 3);
      cluster.crash(1, 2, 4);

      assertThat(cluster.data(3).resolve("log")).isNotEmptyDirectory();
      assertThatThrownBy(() -> cluster.start(3))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("n3 has been removed");
    }
  }
}
