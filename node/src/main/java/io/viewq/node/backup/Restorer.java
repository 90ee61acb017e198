package io.viewq.node.backup;

import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.ZoneSets;
import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.Restore;
import io.viewq.loop.SystemClock;
import io.viewq.node.directory.FoundingRecord;
import io.viewq.rows.Store;
import io.viewq.state.BackupRestore;
import io.viewq.state.zones.ZoneSet;
import io.viewq.storage.Staging;
import io.viewq.storage.StorageConfig;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** Writes the data directory of a node that has never served from a backup. */
public final class Restorer {
  private final BackupSource backup;
  private final NodeConfig node;
  private final ClusterConfig cluster;
  private final Topology map;
  private final List<Integer> groups;

  /** For a node of a new cluster. {@code home} is its directory. */
  public static Restorer inNewCluster(BackupSource backup, NodeConfig node, Path home) {
    Topology map = Topology.of(node.cluster());
    List<Integer> seated = map.dataGroupsSeating(node.self()).stream().filter(backup::has).toList();
    return new Restorer(backup, node, home, map, seated);
  }

  /**
   * For a node that has taken a lost one's place in the cluster that was backed up. The child of a
   * split that the backup has no file of is left out: its parent makes it again.
   */
  public static Restorer inOwnCluster(
      BackupSource backup, NodeConfig node, Path home, Topology map) {
    List<Integer> seated =
        groupsWithoutCopy(map, node.self()).stream()
            .filter(group -> backup.has(group) && backup.frozen(group).group() == group)
            .toList();
    return new Restorer(backup, node, home, map, seated);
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
      BackupSource backup, NodeConfig node, Path home, Topology map, List<Integer> seated) {
    this.backup = backup;
    this.node = node;
    this.cluster = node.cluster();
    this.map = map;
    Set<Integer> founded = FoundingRecord.groupsIn(home, cluster.name());
    this.groups = seated.stream().filter(group -> !founded.contains(group)).toList();
    if (groups.isEmpty() && !seated.isEmpty()) {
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
    return groups;
  }

  public void write(Path data) throws IOException, InterruptedException {
    Staging.create(
        new StorageConfig(data, new Owner(cluster.name(), node.self())),
        new SystemClock(),
        stores -> Parallel.map(groups(), group -> restore(group, stores.apply(group))));
  }

  private Checkpoint restore(int group, Store store) throws IOException {
    BackupPoint frozen = backup.frozen(group);
    Restore rows = store.restore(frozen.checkpoint());
    backup.read(frozen.group(), chunk -> rows.write(chunk).join());
    rows.commit().join();
    Checkpoint seed = revive(store, group, frozen, backup.dateOf(group), map, cluster);
    if (!map.isPublished() && backup.tokenKey() != 0) {
      BackupRestore.revokeKey(store, seed, backup.tokenKey());
    }
    return seed;
  }

  /** Takes a store that holds a backup's rows to the point from which the group goes on. */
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
      BackupRestore.reviveInOwnCluster(store, seed, zones, ZoneSets.wanted(map, group), keepMillis);
    } else {
      BackupRestore.revive(store, seed, zones, frozen.splits(), keepMillis);
    }
    return seed;
  }
}
