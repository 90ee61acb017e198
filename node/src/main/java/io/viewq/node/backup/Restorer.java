package io.viewq.node.backup;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.ZoneSets;
import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.Restore;
import io.viewq.loop.SystemClock;
import io.viewq.node.directory.FoundingRecord;
import io.viewq.rows.Store;
import io.viewq.state.BackupRestore;
import io.viewq.state.access.Revocation;
import io.viewq.state.zones.ZoneSet;
import io.viewq.storage.Staging;
import io.viewq.storage.StorageConfig;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes the data directory of a node that has never served from a backup. */
public final class Restorer {
  private final BackupSource backup;
  private final NodeConfig node;
  private final ClusterConfig cluster;
  private final Topology map;

  /** For each group that the node starts with, the one whose file has its tasks. */
  private final SortedMap<Integer, Integer> sources;

  /** For a node of a new cluster. {@code home} is its directory. */
  public static Restorer inNewCluster(BackupSource backup, NodeConfig node, Path home) {
    Topology map = Topology.of(node.cluster());
    List<Integer> seated = map.dataGroupsSeating(node.self());
    return new Restorer(backup, node, home, map, sourcesOf(seated, map, backup.groups()));
  }

  /** For a node that has taken a lost one's place in the cluster that was backed up. */
  public static Restorer inOwnCluster(
      BackupSource backup, NodeConfig node, Path home, Topology map) {
    return new Restorer(
        backup, node, home, map, sourcesInOwnCluster(map, node.self(), backup.groups()));
  }

  /**
   * Returns, for each group that such a node starts with, the one whose file has its tasks. A child
   * that has yet to serve is left to its parent, which makes it as soon as it is recovered.
   */
  public static SortedMap<Integer, Integer> sourcesInOwnCluster(
      Topology map, NodeId self, List<BackupPoint> files) {
    SortedMap<Integer, Integer> sources = sourcesOf(groupsWithoutCopy(map, self), map, files);
    sources
        .entrySet()
        .removeIf(it -> !it.getKey().equals(it.getValue()) && isNew(map, it.getKey()));
    return sources;
  }

  private static boolean isNew(Topology map, int child) {
    return map.splitOf(child).filter(map::isOver).isEmpty();
  }

  /** Returns those of the {@link #groupsWithoutCopy} whose tasks are in none of the files. */
  public static List<Integer> groupsLackingIn(List<BackupPoint> files, Topology map, NodeId self) {
    List<Integer> waiting = groupsWithoutCopy(map, self);
    Set<Integer> found = sourcesOf(waiting, map, files).keySet();
    return waiting.stream().filter(group -> !found.contains(group)).toList();
  }

  private static SortedMap<Integer, Integer> sourcesOf(
      List<Integer> groups, Topology map, List<BackupPoint> files) {
    Map<Integer, Integer> splits =
        files.stream().collect(toMap(BackupPoint::group, BackupPoint::splits, (one, _) -> one));
    SortedMap<Integer, Integer> sources = new TreeMap<>();
    for (int group : groups) {
      SplitLineage.of(map, group).sourceAmong(splits).ifPresent(it -> sources.put(group, it));
    }
    return sources;
  }

  /**
   * Returns the node's groups that have been given to its site's new nodes alone. One with a seat
   * elsewhere goes on from that replica, which has the group's own history.
   */
  public static List<Integer> groupsWithoutCopy(Topology map, NodeId self) {
    List<NodeId> site = map.stayingAt(map.find(self).map(Member::site).orElse(""));
    return map.dataGroups()
        .filter(group -> map.group(group).owesEra() && map.replicasOf(group).contains(self))
        .filter(group -> site.containsAll(map.replicasOf(group)))
        .boxed()
        .toList();
  }

  /**
   * Leaves out the groups that the node has seen founded. A recovery would rank a backup that is
   * newer than the founding above all that such a group has done since.
   *
   * @throws ConfigException if that leaves out all of the node's groups
   */
  private Restorer(
      BackupSource backup, NodeConfig node, Path home, Topology map, Map<Integer, Integer> seated) {
    this.backup = backup;
    this.node = node;
    this.cluster = node.cluster();
    this.map = map;
    Set<Integer> founded = FoundingRecord.groupsIn(home, cluster.name());
    this.sources = new TreeMap<>(seated);
    sources.keySet().removeAll(founded);
    if (sources.isEmpty() && !seated.isEmpty()) {
      throw new ConfigException(
          "all groups of %s have served already, as %s shows. %s. To go back to a backup, make a new cluster with 'viewq init --for-restore'"
              .formatted(
                  node.self(),
                  home.resolve(FoundingRecord.NAME),
                  cluster.replicas() == 1
                      ? "They have no other copy, so start it on the disk that has them"
                      : "On an empty disk it copies them from the other nodes"));
    }
  }

  /** Returns the groups that the node starts with. */
  public List<Integer> groups() {
    return List.copyOf(sources.keySet());
  }

  /** Returns the groups whose files it reads. */
  public Set<Integer> files() {
    return Set.copyOf(sources.values());
  }

  public void write(Path data) throws IOException, InterruptedException {
    Staging.create(
        new StorageConfig(data, new Owner(cluster.name(), node.self())),
        new SystemClock(),
        stores -> Parallel.map(groups(), group -> restore(group, stores.apply(group))));
  }

  private Checkpoint restore(int group, Store store) throws IOException {
    BackupPoint frozen = backup.frozen(requireNonNull(sources.get(group)));
    Restore rows = store.restore(frozen.checkpoint());
    backup.read(frozen.group(), chunk -> rows.write(chunk).join());
    rows.commit().join();
    Checkpoint seed = revive(store, group, frozen, backup.dateOf(frozen.group()), map, cluster);
    if (map.isPublished()) {
      return seed;
    }
    if (backup.tokenKey() != 0) {
      BackupRestore.revokeKey(store, seed, backup.tokenKey());
    } else if (cluster.isSecure() && map.level() >= Revocation.ALL_NAMES_LEVEL) {
      BackupRestore.revokeIssuedBefore(store, seed, cluster.createdSecond());
    }
    return seed;
  }

  /**
   * Takes a store that holds a backup's rows to the point from which the group goes on.
   *
   * @param frozen the group's own, or that of an ancestor which still had its zones
   */
  public static Checkpoint revive(
      Store store,
      int group,
      BackupPoint frozen,
      Instant takenAt,
      Topology map,
      ClusterConfig cluster) {
    ZoneSet zones = ZoneSets.first(map, group);
    Checkpoint seed = frozen.seed(takenAt).checkpointFor(map.replicasOf(group));
    long keepMillis = cluster.keepFinished().toMillis();
    if (map.isPublished()) {
      int source = frozen.group();
      BackupRestore.reviveInOwnCluster(
          store, seed, ZoneSets.first(map, source), ZoneSets.wanted(map, source), keepMillis);
      if (source != group) {
        BackupRestore.splitOff(store, seed, ZoneSets.first(map, source), zones, keepMillis);
      }
    } else {
      BackupRestore.revive(store, seed, zones, frozen.splits(), keepMillis);
    }
    return seed;
  }
}
