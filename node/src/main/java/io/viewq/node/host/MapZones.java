package io.viewq.node.host;

import io.viewq.cluster.topology.DirectoryRecovery;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.RestoredKeptZones;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.ZoneSets;
import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.node.directory.MapSource;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Changes;
import io.viewq.state.zones.SurrenderedCapacity;
import io.viewq.state.zones.SurrenderedQueue;
import io.viewq.state.zones.SurrenderedTask;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSource;
import io.viewq.storage.NodeDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the node's newest map says of one group's zones. */
final class MapZones implements ZoneSource {
  private static final Logger LOG = LoggerFactory.getLogger(MapZones.class);

  private final int group;
  private final NodeId self;
  private final NodeDisk disk;
  private final MapSource maps;
  private final ReplicaTap tap;
  private final Splitter splitter;
  private volatile ZoneSet owned = ZoneSet.ALL;
  private @Nullable Topology read;
  private ZoneSet wanted = ZoneSet.ALL;
  private boolean isOldSide;

  MapZones(int group, HostContext node, Splitter splitter) {
    this.splitter = splitter;
    this.group = group;
    this.self = node.self();
    this.maps = node.directory();
    this.disk = node.storage();
    this.tap = node.tap();
  }

  @Override
  public ZoneSet first() {
    return ZoneSets.first(maps.map(), group);
  }

  @Override
  public long historyName() {
    return ZoneSets.historyName(maps.map(), group);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A map that the node keeps can change within a version.
  public ZoneSet wanted() {
    Topology map = maps.map();
    if (map != read) {
      read = map;
      wanted = ZoneSets.wanted(map, group);
      isOldSide = Fences.keepsDataOf(map, group) && !map.group(group).assignment().names(self);
    }
    // Until it is fenced, the old side of a promotion must not give the new side's splits its rows.
    return isOldSide ? owned : wanted;
  }

  @Override
  public long ask() {
    return maps.ask();
  }

  @Override
  public boolean isAnswered(long ticket) {
    return maps.isAnswered(ticket);
  }

  @Override
  public void report(String site, ZoneHandover cession, long lastNumber) {

    maps.report(new MapChange.Ceded(group, site, cession, lastNumber));
  }

  @Override
  public void reportKeptByOthers(String site, Set<String> zones) {
    RestoredKeptZones.reportOn(maps.map(), group, site, zones).ifPresent(maps::report);
  }

  @Override
  public void fork(int child, Checkpoint at, Consumer<Changes> childRows) {
    splitter.fork(group, child, at, childRows);
  }

  @Override
  public void forkBackup(int child, Checkpoint at, Consumer<Changes> childRows) {
    splitter.forkBackup(group, child, at, childRows);
  }

  @Override
  public boolean mayHaveServedAfter(long splitVersion, long servedEra) {
    return DirectoryRecovery.mayHaveServedAfter(maps.map(), splitVersion, servedEra);
  }

  @Override
  public void saveTasks(long position, TaskState state, Consumer<Consumer<SurrenderedTask>> tasks) {
    String kind = state.name().toLowerCase(Locale.ROOT);
    save(
        position,
        kind,
        kind + " tasks",
        lines -> tasks.accept(it -> lines.accept(ImportLines.of(it))));
  }

  @Override
  public void saveCapacities(long position, Consumer<Consumer<SurrenderedCapacity>> capacities) {
    save(
        position,
        "capacities",
        "locks' capacities",
        lines -> capacities.accept(it -> lines.accept(ImportLines.ofSetting(it))));
  }

  @Override
  public void saveSettings(long position, Consumer<Consumer<SurrenderedQueue>> queues) {
    save(
        position,
        "settings",
        "queues' settings",
        lines -> queues.accept(it -> lines.accept(ImportLines.ofSetting(it))));
  }

  @Override
  public void saveReplies(long position, Consumer<Consumer<SurrenderedTask>> replies) {
    save(
        position,
        "replies",
        "replies",
        lines -> replies.accept(it -> lines.accept(ImportLines.of(it, /* isInDoubt= */ true))));
  }

  private void save(long position, String kind, String inWords, Consumer<Consumer<byte[]>> lines) {
    try {
      if (disk.setTasksAside("of-group-" + group + "-at-" + position + "-" + kind, lines)) {
        LOG.error(
            "since a recovery, group {} has had {} in zones that belong to another group. They"
                + " are now only in set-aside/: see \"Tasks of a second owner\" in docs/operating/recovery.md",
            group,
            inWords);
      }
    } catch (IOException | UncheckedIOException e) {
      // Without the cause, which would halt the node's other groups too.
      throw new IllegalStateException(
          "cannot save the tasks of another group's zones in set-aside/ (%s); mend that, and restart the node"
              .formatted(e.getMessage()));
    }
  }

  @Override
  public void owned(long position, ZoneSet zones) {
    owned = zones;
    tap.owns(group, position, zones);
  }

  /** Returns a gate for the entries that would call {@link #fork} or {@link #forkBackup}. */
  ForkGate newForkGate() {
    return new ForkGate(group, disk.forks(), this::owned, split -> splitter.dueFork(group, split));
  }

  /** Returns the replica's share, as far as it has applied. For any thread. */
  ZoneSet owned() {
    return owned;
  }
}
