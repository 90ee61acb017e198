package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;

import io.viewq.cluster.topology.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an {@link InProcessCluster}, and fails it if a node has failed. */
abstract class InProcessClusterScenario {
  @TempDir Path scratch;
  InProcessCluster cluster;

  @BeforeEach
  void makeRoom() {
    cluster = new InProcessCluster(scratch);
  }

  @AfterEach
  void noNodeFailed() throws IOException {
    cluster.close();
  }

  /** Creates and starts a cluster with those options of {@code viewq init}. */
  void serve(int nodes, String... options) throws Exception {
    cluster.init(nodes, options);
    cluster.start(IntStream.rangeClosed(1, nodes).toArray());
    awaitFounded();
  }

  void awaitFounded() throws Exception {
    cluster.awaitReady();
    await(() -> cluster.mapAt(1).groups().stream().allMatch(Placement::founded));
  }
}
