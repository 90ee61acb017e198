package io.viewq.node.host;

import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.ZoneSets;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Changes;
import io.viewq.state.zones.SurrenderedCapacity;
import io.viewq.state.zones.SurrenderedTask;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSource;
import java.util.function.Consumer;

/**
 * What a copy's dispatcher is told of its group's zones. A copy only repeats what the group has
 * logged, so it asks and reports nothing, and leaves it to the replicas to set tasks aside.
 */
final class CopyZones implements ZoneSource {
  /** Makes the copy of a split's child, if it is wanted and can be made without waiting. */
  interface Forker {
    void fork(int parent, int child, Checkpoint at, Consumer<Changes> childRows);
  }

  private final int group;
  private final ZoneSet first;
  private final long firstPosition;
  private final long historyName;
  private final Forker forker;
  private volatile ZoneSet owned = ZoneSet.ALL;

  CopyZones(int group, Topology map, Forker forker) {
    this.group = group;
    // A recovered directory may lack the group, whose copy then runs only until it is set aside.
    this.first = map.hasGroup(group) ? ZoneSets.first(map, group) : ZoneSet.ALL;
    this.firstPosition = map.hasGroup(group) ? ZoneSets.firstPosition(map, group) : 1;
    this.historyName = ZoneSets.historyName(map, group);
    this.forker = forker;
  }

  @Override
  public long historyName() {
    return historyName;
  }

  @Override
  public ZoneSet first() {
    return first;
  }

  @Override
  public ZoneSet wanted() {
    return owned;
  }

  @Override
  public long ask() {
    return 0;
  }

  @Override
  public boolean isAnswered(long ticket) {
    return false;
  }

  @Override
  public void report(String site, ZoneHandover cession, long lastNumber) {}

  @Override
  public void fork(int child, Checkpoint at, Consumer<Changes> childRows) {
    forker.fork(group, child, at, childRows);
  }

  @Override
  public void forkBackup(int child, Checkpoint at, Consumer<Changes> childRows) {}

  @Override
  public void saveCapacities(long position, Consumer<Consumer<SurrenderedCapacity>> capacities) {}

  @Override
  public void saveTasks(
      long position, TaskState state, Consumer<Consumer<SurrenderedTask>> tasks) {}

  @Override
  public void owned(long position, ZoneSet share) {
    owned = share;
  }

  /** See {@link ZoneSets#firstPosition}. */
  long firstPosition() {
    return firstPosition;
  }

  /** Returns the copy's share, as far as it has applied. For any thread. */
  ZoneSet owned() {
    return owned;
  }
}
