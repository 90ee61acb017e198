package io.viewq.node.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Wish;
import io.viewq.loop.SystemClock;
import io.viewq.state.levels.LevelException;
import io.viewq.state.levels.Program;
import io.viewq.storage.NodeStorage;
import io.viewq.storage.StorageConfig;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapCacheTest {
  private static final Address NEWCOMER = new Address("127.0.0.9", 17_400);
  private static final Program OLDER = new Program("1.0.0", 2, 2);
  private static final Map<String, Object> LATER_MAP = Map.of("level", 3, "novelty", List.of());

  private ClusterConfig cluster = TestClusters.cluster(3, 1, 3);

  /** It would take itself for removed, stop asking, and refuse to start again. */
  @Test
  void anAddedNodeTakesNoMapFromBeforeItWasAdded(@TempDir Path disk) throws IOException {
    Topology before = Topology.of(cluster);
    Topology added =
        after(before, new MapChange.Add(List.of(new MapChange.Newcomer(NEWCOMER, ""))));
    Topology removed = after(added, new MapChange.Remove(List.of(new NodeId(4))));
    NodeConfig node = MapPage.of(cluster, added).configAt(NEWCOMER, Optional.empty());
    withCache(
        node,
        new MapSeed(disk, cluster.name()),
        disk,
        cache -> {
          assertThat(cache.offer(packed(before))).isFalse();
          assertThat(cache.offer(packed(added))).isTrue();
          assertThat(cache.offer(packed(removed))).isTrue();
          assertThat(cache.get().find(node.self())).isEmpty();
        });
  }

  @Test
  void aNodeTakesNoMapThatHasForgottenTheSplitOfOneOfItsGroups(@TempDir Path disk)
      throws IOException {
    Topology before = founding(0, Topology.of(cluster));
    Topology map = after(before, new MapChange.Halve(0, 0, 0));
    for (NodeId node : before.replicasOf(0)) {
      map = after(map, new MapChange.Copied(2, node));
    }
    Topology split = map;

    withCache(
        new NodeConfig(new NodeId(1), cluster),
        new MapSeed(disk, cluster.name()),
        disk,
        cache -> {
          assertThat(cache.offer(packed(split))).isTrue();
          Topology recovered = before.withVersion(1_000);
          cache.offer(packed(recovered));
          assertThat(cache.get()).isEqualTo(split);
          assertThat(cache.reminder()).contains(split);
          assertThat(cache.standing()).isEqualTo(MapStanding.AWAITS_ADOPTION);

          Topology otherSplit = after(recovered, new MapChange.Halve(0, 0, 7));
          cache.offer(packed(otherSplit));
          assertThat(cache.standing()).isEqualTo(MapStanding.FENCED);
          assertThat(cache.get()).isEqualTo(split);

          Topology reminded = after(recovered.withVersion(2_000), new MapChange.Remind(split));
          cache.offer(packed(reminded));
          assertThat(cache.get()).isEqualTo(reminded);
          assertThat(cache.isAllKnown()).isTrue();
        });
  }

  @Test
  void aSeedDoesNotBecomeADataDirectorysMapByItself(@TempDir Path disk, @TempDir Path home)
      throws IOException {
    Topology copied = founding(0, Topology.of(cluster));
    Topology newer = founding(1, copied);
    MapSeed seed = new MapSeed(home, cluster.name());
    seed.write(copied);
    NodeConfig node = new NodeConfig(new NodeId(1), cluster);

    withCache(
        node,
        seed,
        disk,
        cache -> {
          cache.offer(packed(newer)); // As from another node's seed.
          cache.foundInData(newer.version() + 1);
          assertThat(cache.save()).isFalse();
        });
    withCache(
        node,
        seed,
        disk,
        cache -> {
          assertThat(cache.isFromData()).isFalse();
          cache.foundInData(copied.version());
          assertThat(cache.save()).isTrue();
        });
    withCache(node, seed, disk, cache -> assertThat(cache.isFromData()).isTrue());
  }

  @Test
  void aClusterThatHasStartedCannotBeRenumberedInItsFiles(@TempDir Path disk, @TempDir Path home)
      throws IOException {
    MapSeed seed = new MapSeed(home, cluster.name());
    Topology published = founding(0, Topology.of(cluster));
    withCache(
        new NodeConfig(new NodeId(1), cluster),
        seed,
        disk,
        cache -> {
          receive(cache, published);
          cache.save();
        });

    withCache(withPortsChanged(1), seed, disk, it -> assertThat(it.get()).isEqualTo(published));
    assertThatThrownBy(() -> withCache(withPortsChanged(3), seed, disk, _ -> {}))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("has it at " + cluster.nodes().getFirst());
  }

  private NodeConfig withPortsChanged(int count) {
    List<Address> nodes = new ArrayList<>(cluster.nodes());
    nodes.subList(0, count).replaceAll(address -> new Address(address.host(), 18_400));
    return new NodeConfig(
        new NodeId(1),
        new ClusterConfig(
            cluster.id(),
            nodes,
            cluster.groups(),
            cluster.replicas(),
            cluster.retryWindow(),
            cluster.keepFinished(),
            cluster.protection()));
  }

  @Test
  void anErrorOnlyDelaysTheSaving(@TempDir Path disk, @TempDir Path home) throws IOException {
    withCache(
        new NodeConfig(new NodeId(1), cluster),
        new MapSeed(home, cluster.name()),
        disk,
        cache -> {
          Path obstacle = Files.createDirectories(disk.resolve("map.new/in-the-way"));
          receive(cache, founding(0, Topology.of(cluster)));
          assertThat(cache.save()).isFalse();

          Files.delete(obstacle);
          Files.delete(obstacle.getParent());
          assertThat(cache.save()).isTrue();
        });
  }

  @Test
  void anAddedNodeThatLostItsDataStartsFromWhereTheGroupsLastSettled(
      @TempDir Path disk, @TempDir Path emptyDisk, @TempDir Path home) throws IOException {
    Topology map = founding(0, founding(1, Topology.of(cluster)));
    map = after(map, new MapChange.Replace(new NodeId(1), NEWCOMER));
    NodeConfig node = MapPage.of(cluster, map).configAt(NEWCOMER, Optional.empty());
    map = after(map, new MapChange.Started(node.self()));
    for (int group = 0; group <= cluster.directory(); group++) {
      Wish wish = map.group(group).assignment().wish();
      map = after(map, new MapChange.Moved(group, new Lineup(9, wish.replicas(), null, wish)));
    }
    Topology settled = map;
    MapSeed seed = new MapSeed(home, cluster.name());

    withCache(
        node,
        seed,
        disk,
        cache -> {
          receive(cache, settled);
          cache.save();
        });

    withCache(node, seed, emptyDisk, cache -> assertThat(cache.get()).isEqualTo(settled));
  }

  @Test
  void aRevocationThatANewerMapLacksStaysOnTheDiskUntilAMapHasItAgain(
      @TempDir Path disk, @TempDir Path home) throws IOException {
    NodeConfig node = new NodeConfig(new NodeId(1), cluster);
    MapSeed seed = new MapSeed(home, cluster.name());
    Topology map = Topology.of(cluster);
    List<String> revoked = List.of("0123456789abcdef");

    withCache(
        node,
        seed,
        disk,
        cache -> {
          receive(cache, map.withVersion(5).withRevoked(revoked));
          cache.save();
          receive(cache, map.withVersion(6));
          assertThat(cache.save()).isFalse();
        });
    withCache(
        node,
        seed,
        disk,
        cache -> {
          receive(cache, map.withVersion(7));
          assertThat(cache.lostRevocations()).isEqualTo(revoked);
          receive(cache, map.withVersion(8).withRevoked(revoked));
          assertThat(cache.lostRevocations()).isEmpty();
          assertThat(cache.save()).isTrue();
        });
  }

  @Test
  void aFirstNodeThatLostItsDataKnowsEveryMoveThatItActedOn(@TempDir Path disks, @TempDir Path home)
      throws IOException {
    NodeConfig node = new NodeConfig(new NodeId(1), cluster);
    MapSeed seed = new MapSeed(home, cluster.name());
    Topology map = founding(0, founding(1, Topology.of(cluster)));
    map = after(map, new MapChange.Replace(node.self(), NEWCOMER));
    Topology begun = after(map, new MapChange.Started(new NodeId(4)));
    Wish wish = begun.group(0).assignment().wish();
    Topology halfway =
        after(begun, new MapChange.Moved(0, new Lineup(9, wish.replicas(), null, wish)));

    withCache(
        node,
        seed,
        disks.resolve("lost"),
        cache -> {
          for (Topology version : List.of(begun, halfway)) {
            receive(cache, version);
            cache.save();
          }
        });

    withCache(
        node, seed, disks.resolve("empty"), cache -> assertThat(cache.get()).isEqualTo(halfway));
  }

  @Test
  void aSeedThatCannotBeWrittenHoldsUpNoMoveAndIsRenewedOnceItCanBe(
      @TempDir Path disk, @TempDir Path root) throws IOException {
    Path home = Files.createDirectory(root.resolve("home"));
    MapSeed seed = new MapSeed(home, cluster.name());
    Topology before = founding(0, founding(1, Topology.of(cluster)));
    Topology moving = moving(before);
    seed.write(before);

    withCache(
        new NodeConfig(new NodeId(1), cluster),
        seed,
        disk,
        cache -> {
          Path away = makeUnwritable(home);
          receive(cache, moving);
          assertThat(cache.save()).isTrue();

          Files.delete(home);
          Files.move(away, home);
          cache.renewSeed();
          assertThat(seed.read()).contains(moving);
        });
  }

  /** Permissions would not stop root, but a file in the directory's place does. */
  private static Path makeUnwritable(Path home) throws IOException {
    Path away = Files.move(home, home.resolveSibling("away"));
    Files.createFile(home);
    return away;
  }

  private Topology moving(Topology map) {
    Topology replaced = after(map, new MapChange.Replace(new NodeId(1), NEWCOMER));
    return after(replaced, new MapChange.Started(new NodeId(replaced.lastNumber())));
  }

  @Test
  void aMapOfALaterLevelStopsTheNodeWhateverItsFormat(@TempDir Path disk) throws IOException {
    Topology first = Topology.of(cluster);
    withCache(
        new NodeConfig(new NodeId(1), cluster, OLDER),
        new MapSeed(disk, cluster.name()),
        disk,
        cache -> {
          assertThatThrownBy(() -> cache.offer(packed(first.withVersion(2).withLevel(3))))
              .isInstanceOf(LevelException.class);
          assertThatThrownBy(() -> cache.offer(new Register.Content(2, inLaterFormat(LATER_MAP))))
              .isInstanceOf(LevelException.class);
          assertThat(cache.get()).isEqualTo(first);
        });
  }

  @Test
  void aMapOfLevel1CountsAsOneOfLevel2AndDoesNotStartABlankNode(@TempDir Path disk)
      throws IOException {
    Topology old = Topology.of(cluster).withLevel(1);
    withCache(
        new NodeConfig(new NodeId(1), cluster),
        new MapSeed(disk, cluster.name()),
        disk,
        cache -> {
          assertThat(cache.offer(packed(old.withVersion(2)))).isFalse();
          assertThat(cache.offer(packed(old.withVersion(3).withLevel(2)))).isTrue();
          assertThat(cache.offer(packed(old.withVersion(4)))).isTrue();
          assertThat(cache.get()).isEqualTo(old.withVersion(4).withLevel(2));
        });
  }

  private static byte[] inLaterFormat(Object value) {
    byte[] packed = TopologyJson.pack(value);
    packed[0]++;
    return packed;
  }

  private void withCache(NodeConfig node, MapSeed seed, Path disk, ThrowingConsumer<MapCache> use)
      throws IOException {
    Owner owner = new Owner(cluster.name(), node.self());
    try (NodeStorage storage =
        NodeStorage.open(new StorageConfig(disk, owner), new SystemClock(), _ -> {}, _ -> {})) {
      use.accept(new MapCache(node, seed, storage.files()));
    } finally {
      MappedWitness.delete(owner);
    }
  }

  private Topology founding(int group, Topology map) {
    return after(map, new MapChange.Moved(group, map.group(group).assignment().lineup()));
  }

  private Topology after(Topology map, MapChange change) {
    return Editor.publish(new Editor(cluster).apply(map, Proposal.of(change)));
  }

  private static Register.Content packed(Topology map) {
    return new Register.Content(map.version(), TopologyJson.pack(map));
  }

  /** Gives the cache a map as a node of the running cluster would. */
  private static void receive(MapCache cache, Topology map) throws IOException {
    cache.offer(packed(map));
    cache.foundInData(map.version());
  }
}
