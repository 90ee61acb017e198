package io.viewq.node;

import io.viewq.api.survey.ReadyPoll;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.security.NodeSecurity;
import io.viewq.cluster.security.Tls;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.Journal;
import io.viewq.group.NodeId;
import io.viewq.group.log.Entry;
import io.viewq.node.directory.MapSeed;
import io.viewq.node.peer.LevelPoll;
import io.viewq.rows.Store;
import io.viewq.state.former.OldFormats;
import io.viewq.state.levels.Program;
import io.viewq.storage.NodeStorage;
import io.viewq.storage.Staging;
import io.viewq.storage.WholeFile;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a starting node must leave its data to the frozen copy of 0.4.0. That has the old
 * meanings of entries, but the other nodes refuse it once the cluster is above level 2.
 */
final class OldData {
  private static final int FROZEN_LEVEL = 2;

  private final NodeConfig node;
  private final Path home;
  private final MapSeed seed;
  private final Path data;
  private final Consumer<Throwable> failed;
  private final Optional<byte[]> savedMap;

  /** The cluster is at this level or a higher one. */
  private int level;

  OldData(NodeConfig node, NodePlaces places, Consumer<Throwable> failed) throws IOException {
    this.node = node;
    this.home = places.home();
    this.seed = new MapSeed(places.state(), node.cluster().name());
    this.data = places.data();
    this.failed = failed;
    this.savedMap = readSavedMap(data);
  }

  /**
   * Checks the cluster's level, and changes no file.
   *
   * @throws NeedsFrozenRelease at level 1
   * @throws io.viewq.state.levels.LevelException at any other that this release lacks
   */
  void checkLevel() throws IOException {
    Optional<Integer> saved = savedLevel();
    int founded = node.cluster().origin() instanceof Origin.Founding it ? it.level() : 0;
    level = Math.max(Math.max(saved.orElse(0), seed.level().orElse(0)), founded);
    if (level < FROZEN_LEVEL && Staging.isOfLevelThree(data)) {
      level = FROZEN_LEVEL; // 0.4.0 cannot read its groups, which raise the level as they begin.
    }
    if (level < FROZEN_LEVEL) {
      askPeers(); // The files may be those of 'viewq init', on a host that was installed afresh.
    }
    // Only an added node can know no level at all. It does nothing until it is sent a map.
    if (level == Program.FIRST_LEVEL) {
      throw new NeedsFrozenRelease(
          "the cluster is at level 1, as far as this node can tell. Once every node has been started on this release, run 'viewq cluster upgrade', and restart each");
    }
    node.program().requireKnown(level);
    if (saved.isPresent()) {
      node.program().requireSupported(level);
    }
  }

  /**
   * Checks the groups. Opening the storage for that is harmless, since at level 2 it keeps to the
   * formats of 0.4.0.
   *
   * @throws NeedsFrozenRelease if one has yet to pass its rise to level 2, and 0.4.0 may still run
   * @throws ConfigException if 0.4.0 may not, and this disk may have a group's last copy
   */
  void checkGroups(NodeStorage storage) throws IOException {
    Optional<Integer> old = dataGroups(storage).filter(it -> isOld(storage, it)).findFirst();
    if (old.isEmpty()) {
      return;
    }
    if (level <= FROZEN_LEVEL && askPeers() <= FROZEN_LEVEL) {
      throw new NeedsFrozenRelease(
          "group %d has rows or entries from before level 2. Once this node is ready, stop it with SIGTERM and start it again"
              .formatted(old.get()));
    }
    if (savedLevel().orElse(0) > FROZEN_LEVEL) {
      throw new ConfigException(
          "group %d in %s is from before level 2, unlike the rest of that directory. Put back the store that the node last ran on"
              .formatted(old.get(), data));
    }
    requireGroupsElsewhere(dataGroups(storage).toList());
    String why =
        "%s is from before the upgrade to level 2, and the cluster has since gone on to level %d. The next start sets it aside, and copies the groups from the other nodes"
            .formatted(data, level);
    storage.directory().log().foundOld(why);
    throw new IOException(why);
  }

  /**
   * Mostly this disk is an old image. But a recovery may have raised the level while the node was
   * off, and data that has been set aside at this level cannot be put back.
   */
  private void requireGroupsElsewhere(List<Integer> groups) {
    Topology map = bestMap();
    List<Member> others =
        map.nodes().stream()
            .filter(it -> !it.node().equals(node.self()))
            .filter(it -> groups.stream().anyMatch(map.groupsOf(it.node())::contains))
            .toList();
    Set<NodeId> ready = withTls(tls -> ReadyPoll.ask(others, tls));
    List<Integer> unseen =
        groups.stream()
            .filter(it -> map.replicasOf(it).stream().noneMatch(ready::contains))
            .toList();
    if (!unseen.isEmpty()) {
      throw new ConfigException(
          "%s is from before the upgrade to level 2, and the cluster has since gone on to level %d. No other node of groups %s is ready, so this may be their last copy, and nothing was changed. If 'viewq status' shows them serving, start this node on an empty data directory. Otherwise cut the nodes that say this off from all the others, and start them. Once /ready gives 200 on each, stop them with SIGTERM, mend the link, and start them again"
              .formatted(data, level, unseen));
    }
  }

  private Optional<Integer> savedLevel() {
    return savedMap.flatMap(TopologyJson::unpackAnyFormat).map(TopologyJson::levelOf);
  }

  private Stream<Integer> dataGroups(NodeStorage storage) {
    return storage.recoveredGroups().stream().filter(it -> it != node.cluster().directory());
  }

  /** A disk has passed this check before it gets a map above level 2, so its log is then spared. */
  private boolean isOld(NodeStorage storage, int group) {
    return !OldFormats.isServable(storage.store(group))
        || (savedLevel().orElse(0) <= FROZEN_LEVEL && hasOldMessages(storage, group));
  }

  /** Also counts those that may never be committed, since no single node can tell. */
  private static boolean hasOldMessages(NodeStorage storage, int group) {
    Store store = storage.store(group);
    Journal journal = storage.directory().log().journal(group);
    long fromIndex = Math.max(journal.firstIndex(), store.checkpoint().index() + 1);
    for (Iterator<byte[]> entries = journal.replay(fromIndex); entries.hasNext(); ) {
      if (Entry.decode(entries.next()) instanceof Entry.Messages entry
          && !entry.bundle().allMatch(it -> !OldFormats.isOutdated(it))) {
        return true;
      }
    }
    return false;
  }

  private int askPeers() {
    OptionalInt heard = withTls(tls -> LevelPoll.ask(node, bestMap(), tls, failed));
    level = Math.max(level, heard.orElse(0));
    return level;
  }

  private <T> T withTls(Function<@Nullable Tls, T> poll) {
    NodeSecurity security = NodeSecurity.read(home, seed.home(), node);
    try {
      return poll.apply(security == null ? null : security.tls());
    } finally {
      if (security != null) {
        security.tls().close();
      }
    }
  }

  /** It may be outdated, so it only says whom to ask. */
  private Topology bestMap() {
    try {
      if (savedMap.isPresent()) {
        return TopologyJson.unpack(savedMap.get(), Topology.class);
      }
    } catch (IOException _) {
      // The node warns of an unreadable map once it runs.
    }
    return seed.read().orElseGet(() -> Topology.of(node.cluster()));
  }

  private static Optional<byte[]> readSavedMap(Path data) throws IOException {
    if (!Files.isDirectory(data)) {
      return Optional.empty();
    }
    try (RealDisk disk = new RealDisk(data)) {
      return WholeFile.map(disk).read();
    }
  }
}
