package io.viewq.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.config.Sizing;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.security.NodeSecurity;
import io.viewq.cluster.security.SecureDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadingSecurityTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @Test
  void aMissingKeyRefusesAFirstStartAndARestartAndHarmsNeither(@TempDir Path site)
      throws IOException {
    ClusterConfig cluster = TestClusters.cluster(1, 1, 1, Protection.SECURE);
    Path home = SecureDirectory.create(site, cluster, Certificates.generated(cluster)).getFirst();

    assertRefusedWithoutTokenKey(home);
    assertThat(home.resolve("data")).doesNotExist();

    start(home).close();
    String identity = Files.readString(home.resolve("data/identity"));
    assertRefusedWithoutTokenKey(home);
    start(home).close();

    assertThat(home.resolve("data/identity")).hasContent(identity);
    assertThat(failures).isEmpty();
  }

  private void assertRefusedWithoutTokenKey(Path home) throws IOException {
    Path key = home.resolve(NodeSecurity.TOKEN_KEY_FILE);
    Path moved = Files.move(key, home.resolve("moved"));
    assertThatThrownBy(() -> start(home))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(NodeSecurity.TOKEN_KEY_FILE);
    Files.move(moved, key);
  }

  private Node start(Path home) throws IOException {
    NodeConfig config = NodeFile.read(home);
    return Node.start(
        config,
        new NodePlaces(home, home, home.resolve("data")),
        new Sizing(1, 1, 1, new MemoryPlan(32 << 20)),
        failures::add);
  }
}
