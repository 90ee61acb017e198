package io.viewq.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigTest {
  private static final String THREE = "127.0.0.1:7400 [::1]:7400 localhost:7403";

  @TempDir Path directory;

  private static ClusterConfig cluster(String nodes, int replicas, boolean insecure) {
    return new ClusterConfig(
        -7,
        Arrays.stream(nodes.split(" ")).map(Address::parse).toList(),
        8,
        replicas,
        Duration.ofMillis(1500),
        Duration.ofHours(24),
        insecure ? Protection.INSECURE : Protection.LOOPBACK);
  }

  @Test
  void eachNodeReadsWhatWasWritten() throws IOException {
    ClusterConfig cluster = cluster(THREE, 3, false);
    ClusterDirectory.create(directory, cluster);
    assertThat(NodeFile.read(directory.resolve("n2")))
        .isEqualTo(new NodeConfig(new NodeId(2), cluster));
    assertThat(directory.resolve("client.toml")).content().contains("\"[::1]:7400\",");
  }

  @Test
  void filesAndTheHashedSettingsAreTheSameInEveryLocale() throws IOException {
    ClusterConfig cluster = cluster(THREE, 3, false);
    ClusterDirectory.create(directory.resolve("plain"), cluster);
    String settings = cluster.replicatedSettings();

    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.of("ar", "SA"));
    try {
      ClusterDirectory.create(directory.resolve("arabic"), cluster);
      assertThat(cluster.replicatedSettings()).isEqualTo(settings);
    } finally {
      Locale.setDefault(usual);
    }

    for (String file : List.of("client.toml", "n1/node.toml")) {
      assertThat(directory.resolve("arabic/" + file))
          .hasSameBinaryContentAs(directory.resolve("plain/" + file));
    }
  }

  @Test
  void onlyAFileThatAnEarlierReleaseCouldStartFromMayHaveServed() throws IOException {
    ClusterConfig cluster = cluster(THREE, 3, false);
    Path home = ClusterDirectory.create(directory, cluster).getFirst();
    Path file = home.resolve(NodeFile.NAME);
    String text = Files.readString(file);
    assertThat(NodeFile.read(home).cluster().mayHaveServed()).isFalse();

    Files.writeString(file, text.replace("version = 2", "version = 1"));
    assertThat(NodeFile.read(home).cluster().mayHaveServed()).isTrue();

    Files.writeString(
        file, text.replace("version = 2", "version = ١").replace("groups = 8", "groups = ٨"));
    assertThat(NodeFile.read(home).cluster()).isEqualTo(cluster);
  }

  @ParameterizedTest
  @CsvSource({"10s, 10s", "168h, 24h", "1ms, 1s"})
  void aFileWithoutKeepEventsKeepsThemNoLongerThanFinishedTasks(String finished, String events)
      throws IOException {
    Path home = ClusterDirectory.create(directory, cluster(THREE, 3, false)).getFirst();
    Path file = home.resolve(NodeFile.NAME);
    String text =
        Files.readString(file)
            .replaceFirst("keep_finished = .*", "keep_finished = '" + finished + "'");

    Files.writeString(file, text.replaceFirst("keep_events = .*", ""));
    assertThat(NodeFile.read(home).cluster().keepEvents()).isEqualTo(Durations.parse(events));
    Files.writeString(file, text.replaceFirst("keep_events = .*", "keep_events = '48h'"));
    assertThat(NodeFile.read(home).cluster().keepEvents()).isEqualTo(Duration.ofDays(2));
  }

  @Test
  void aClusterIsNeverOverwritten() throws IOException {
    ClusterDirectory.create(directory, cluster(THREE, 3, false));
    assertThatThrownBy(() -> ClusterDirectory.create(directory, cluster(THREE, 1, false)))
        .hasMessageContaining("not an empty directory");
    assertThat(NodeFile.read(directory.resolve("n1")).cluster().replicas()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({
    "192.0.2.1:7400, 1, --insecure",
    "db.example:7400, 1, --insecure",
    "0.0.0.0:7400, 1, names no host",
    "127.0.0.1:7402 127.0.0.2:7401 localhost:7400, 1, overlap",
    "127.0.0.1:65534, 1, the next two",
    "127.0.0.1, 1, HOST:PORT",
    "127.0.0.1:7400 127.0.0.1:7410, 2, '1, 3 or 5'",
    "127.0.0.1:7400 127.0.0.1:7410, 3, there are 2",
  })
  void impossibleClustersAreRefused(String nodes, int replicas, String message) {
    assertThatThrownBy(() -> cluster(nodes, replicas, false))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  @Test
  void insecureAllowsOtherHosts() {
    assertThat(cluster("192.0.2.1:7400", 1, true).nodes().getFirst().peerPort()).isEqualTo(7402);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "groups = 8|groups = = 8|node.toml, line 6",
        "groups = 8|groups\u00a0= 8|in: groups<U+00A0>= 8",
        "\"1500ms\"|\u201c1500ms\u201d|<U+201C>1500ms<U+201D>",
        "groups = 8|groups = 8.5|'groups' is missing or has the wrong type",
        "groups = 8|#|'groups' is missing or has the wrong type",
        "# Allows|colour = 1 #|'colour' is not a setting",
        "version = 2|version = 3|reads version 2",
        "node = 1|node = 4|must be 1 to 3",
        "1500ms|soon|'soon' is not a duration",
      })
  void aMistakeInTheFileIsNamed(String right, String wrong, String message) throws IOException {
    Path home = ClusterDirectory.create(directory, cluster(THREE, 3, false)).getFirst();
    Path file = home.resolve(NodeFile.NAME);
    Files.writeString(file, Files.readString(file).replace(right, wrong));
    assertThatThrownBy(() -> NodeFile.read(home))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"500ms", "1001ms", "5s", "90s", "10m", "24h"})
  void durationsAreWrittenAsTheyAreRead(String text) {
    assertThat(Durations.format(Durations.parse(text))).isEqualTo(text);
  }
}
