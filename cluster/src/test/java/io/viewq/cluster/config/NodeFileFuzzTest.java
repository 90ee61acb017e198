package io.viewq.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.Mutations;
import io.viewq.cluster.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFileFuzzTest {
  @Test
  void aDamagedFileIsReadOrRefusedByName(@TempDir Path directory) throws IOException {
    Path home = ClusterDirectory.create(directory, TestClusters.cluster(3, 8, 3)).getFirst();
    Path file = home.resolve(NodeFile.NAME);
    byte[] valid = Files.readString(file).replaceAll("#.*\n", "").getBytes(UTF_8);
    Random random = new Random(1);
    int attempts = 3_000;
    int refused = 0;
    for (int i = 0; i < attempts; i++) {
      Files.write(file, Mutations.of(valid, random));
      try {
        NodeFile.read(home);
      } catch (ConfigException e) {
        assertThat(e).hasMessageContaining(NodeFile.NAME);
        refused++;
      }
    }
    assertThat(refused).isStrictlyBetween(attempts / 10, attempts);
  }
}
