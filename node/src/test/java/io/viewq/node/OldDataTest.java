package io.viewq.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.NodeId;
import io.viewq.node.directory.MapSeed;
import io.viewq.state.levels.LevelException;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldDataTest {
  private static final Program OLDER = new Program("1.0.0", 2, 2);

  /** Its files are those of a release that knew no level but the first. */
  private final ClusterConfig cluster =
      TestClusters.withOrigin(
          TestClusters.cluster(3, 1, 3),
          new Origin.Founding(List.of(), FirstSites.NONE, false, 0, false));

  @TempDir private Path home;

  @Test
  void level1IsLeftToTheFrozenReleaseWithNoFileChanged() throws IOException {
    assertThatThrownBy(() -> check(Program.CURRENT)).isInstanceOf(NeedsFrozenRelease.class);
    assertThat(home).isEmptyDirectory();

    saveMap(1);
    assertThatThrownBy(() -> check(Program.CURRENT)).isInstanceOf(NeedsFrozenRelease.class);
    assertThat(home.resolve("data").toFile().list()).containsExactly("map");

    saveMap(2);
    check(Program.CURRENT);
  }

  @Test
  void aProgramDoesNotStartOnTheDataOfALevelThatItLacks() throws IOException {
    saveMap(3);

    check(new Program("2.0.0", 2, 3));
    assertThatThrownBy(() -> check(OLDER))
        .hasMessageContaining("upgraded to level 3, and this is viewq 1.0.0");
    assertThatThrownBy(() -> check(new Program("4.0.0", 4, 5)))
        .hasMessageContaining("one release at a time");
  }

  @Test
  void aSeedTellsTheLevelUnlessAnotherClusterLeftIt() throws IOException {
    new MapSeed(home, "another").write(Topology.of(cluster).withLevel(3));
    assertThatThrownBy(() -> check(OLDER)).isInstanceOf(NeedsFrozenRelease.class);

    writeSeed(cluster.name());
    check(Program.CURRENT);
    assertThatThrownBy(() -> check(OLDER)).isInstanceOf(LevelException.class);
    assertThat(home.resolve("data")).doesNotExist();
  }

  private void check(Program program) throws IOException {
    NodeConfig node = new NodeConfig(new NodeId(1), cluster, program);
    new OldData(node, new MapSeed(home, cluster.name()), home.resolve("data"), _ -> {})
        .checkLevel();
  }

  private void saveMap(int level) throws IOException {
    Path data = Files.createDirectories(home.resolve("data"));
    Files.write(data.resolve("map"), inLaterFormat(Map.of("level", level, "novelty", List.of())));
  }

  private void writeSeed(String clusterName) throws IOException {
    Files.write(
        home.resolve(MapSeed.NAME),
        inLaterFormat(Map.of("cluster", clusterName, "map", Map.of("level", 3))));
  }

  private static byte[] inLaterFormat(Object value) {
    byte[] packed = TopologyJson.pack(value);
    packed[0]++;
    return packed;
  }
}
