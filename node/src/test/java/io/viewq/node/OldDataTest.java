package io.viewq.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry;
import io.viewq.loop.SystemClock;
import io.viewq.node.directory.MapSeed;
import io.viewq.rows.Table;
import io.viewq.state.levels.LevelException;
import io.viewq.state.levels.Program;
import io.viewq.storage.NodeStorage;
import io.viewq.storage.StorageConfig;
import io.viewq.storage.WholeFile;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.log.SharedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldDataTest {
  private static final Program OLDER = new Program("1.0.0", 2, 2);

  /** Its files are those of a release that knew no level but the first. */
  private final ClusterConfig cluster =
      TestClusters.withOrigin(
          TestClusters.cluster(3, 1, 3),
          new Origin.Founding(List.of(), FirstSites.NONE, false, 0, false, PastGroups.NONE, 1));

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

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

  @Test
  void aGroupIsOldByItsRowsOrByAnEntryThatAwaitsReplay() throws Exception {
    byte[] ledgerOfFirstRelease = {7};
    byte[] operationOfLevel1 = {6, 1};
    byte[] riseToLevel2 = {6, 15};
    BlockingQueue<Runnable> ordering = new LinkedBlockingQueue<>();
    Owner owner = new Owner(cluster.name(), new NodeId(1));
    try (NodeStorage storage =
        NodeStorage.open(
            new StorageConfig(home.resolve("data"), owner),
            new SystemClock(),
            ordering::add,
            failures::add)) {
      WholeFile.map(storage.files()).write(TopologyJson.pack(Topology.of(cluster).withLevel(2)));
      OldData data = check(Program.CURRENT);

      append(storage, 1, riseToLevel2, ordering);
      data.checkGroups(storage);
      append(storage, 2, operationOfLevel1, ordering);
      assertThatThrownBy(() -> data.checkGroups(storage)).isInstanceOf(NeedsFrozenRelease.class);

      Checkpoint past = new Checkpoint(2, 2, 0, 0, List.of());
      storage.store(0).write(past, _ -> {});
      data.checkGroups(storage);
      storage.store(0).write(past, it -> it.put(Table.ROWS, new byte[] {1}, ledgerOfFirstRelease));
      assertThatThrownBy(() -> data.checkGroups(storage)).isInstanceOf(NeedsFrozenRelease.class);

      // Whatever put that group there, the rest of this disk is current, and must not be set aside.
      WholeFile.map(storage.files()).write(TopologyJson.pack(Topology.of(cluster).withLevel(3)));
      assertThatThrownBy(() -> check(Program.CURRENT).checkGroups(storage))
          .isInstanceOf(ConfigException.class);
      assertThat(failures).isEmpty();
    } finally {
      MappedWitness.delete(owner);
    }
  }

  private static void append(
      NodeStorage storage, long index, byte[] message, BlockingQueue<Runnable> ordering)
      throws InterruptedException {
    Bundle bundle = Bundle.of(new NodeId(1), 1, index, List.of(message), message.length);
    SharedLog log = storage.directory().log();
    AtomicBoolean isSynced = new AtomicBoolean();
    log.journal(0).append(index, new Entry.Stamp(Epoch.firstOf(0, 1), 0, 0).on(bundle).bytes());
    log.journal(0).sync(() -> isSynced.set(true));
    while (!isSynced.get()) {
      log.commit();
      Optional.ofNullable(ordering.poll(10, MILLISECONDS)).ifPresent(Runnable::run);
    }
  }

  private OldData check(Program program) throws IOException {
    NodeConfig node = new NodeConfig(new NodeId(1), cluster, program);
    OldData data =
        new OldData(node, new NodePlaces(home, home, home.resolve("data")), failures::add);
    data.checkLevel();
    return data;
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
