package io.viewq.cli.backup;

import static io.viewq.admin.CommandException.usage;

import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Topology;
import io.viewq.node.backup.BackupSource;
import io.viewq.node.backup.Restorer;
import io.viewq.node.directory.MapSeed;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A site whose nodes {@code viewq cluster replace-site} has replaced, or that served at such a
 * site, as the map in one node's directory has it.
 */
record ReplacedSite(String name, NodeConfig node, Path home, Optional<Topology> seed) {
  static ReplacedSite read(String name, NodeConfig node, Path home) {
    return new ReplacedSite(name, node, home, new MapSeed(home, node.cluster().name()).read());
  }

  boolean hasNode() {
    return seed.filter(map -> map.stayingAt(placeIn(map)).contains(node.self())).isPresent();
  }

  /** Returns the map, or says what must come first. */
  Topology requireMap() {
    Topology map = seed.filter(_ -> hasNode()).orElseThrow(() -> notReplaced(home, name));
    if (!awaitsBackup(map, placeIn(map))) {
      throw notReplaced(home, name);
    }
    return map;
  }

  /** Returns the site whose nodes are to be filled. A fence is under that name too. */
  String place() {
    return placeIn(requireMap());
  }

  private String placeIn(Topology map) {
    return awaitsBackup(map, name) ? name : map.site(name).map(Site::place).orElse(name);
  }

  private static boolean awaitsBackup(Topology map, String site) {
    return map.stayingAt(site).stream()
        .anyMatch(it -> !Restorer.groupsWithoutCopy(map, it).isEmpty());
  }

  /** Returns the node's groups that wait for a backup, and whose tasks are not in that one. */
  List<Integer> groupsLackingIn(BackupSource backup) {
    return Restorer.groupsLackingIn(backup.groups(), requireMap(), node.self());
  }

  static RuntimeException notReplaced(Path directory, String name) {
    return usage(
        "%s has no new node of %s that waits for a backup. 'viewq cluster replace-site %2$s HOST:PORT,...' writes those nodes' directories; run it again if it was interrupted"
            .formatted(directory, name));
  }
}
