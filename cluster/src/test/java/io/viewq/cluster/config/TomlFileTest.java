package io.viewq.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TomlFileTest {
  @TempDir private Path directory;
  private NodeConfig config;
  private Path file;

  @BeforeEach
  void write() throws IOException {
    List<Address> nodes = List.of(Address.parse("127.0.0.1:7400"), Address.parse("127.0.0.1:7410"));
    config =
        new NodeConfig(
            new NodeId(1),
            new ClusterConfig(
                1, nodes, 8, 1, Duration.ofMinutes(10), Duration.ofHours(24), Protection.LOOPBACK));
    NodeFile.write(directory, config);
    file = directory.resolve(NodeFile.NAME);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      version = 2    | version = 9
      node = 1       | node = 3
      node = 1       | node = 0
      node = 1       | node = "first"
      0000000000000001 | 1
      groups = 8     | groups = 0
      groups = 8     | groups = 8.5
      groups = 8     | groups 8
      groups = 8     | gruops = 8
      replicas = 1   | replicas = 2
      replicas = 1   | replicas = 3
      "10m"          | "0s"
      "10m"          | 10m
      "24h"          | "1 day"
      insecure = false | insecure = "no"
      127.0.0.1:7410 | 127.0.0.1
      127.0.0.1:7410 | 127.0.0.1:99999
      127.0.0.1:7410 | 0.0.0.0:7410
      127.0.0.1:7410 | 10.0.0.2:7410
      """)
  void aMistakeIsNamedWithItsLine(String right, String wrong) throws IOException {
    String text = Files.readString(file);
    long line = text.substring(0, text.indexOf(right) + 1).lines().count();
    Files.writeString(file, text.replace(right, wrong));

    assertThatThrownBy(() -> NodeFile.read(directory))
        .hasMessageStartingWith(file + ", line " + line + ": ");
  }

  @Test
  void aFileSavedOnWindowsMeansTheSame() throws IOException {
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));

    assertThat(NodeFile.read(directory)).isEqualTo(config);
  }
}
