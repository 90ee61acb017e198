package io.viewq.simulator.cluster;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import java.util.List;
import java.util.function.Consumer;

/**
 * The hosts' record of where each group lives and should. It stands in for the directory: it never
 * forgets, but a node may be unable to reach it, or act on its old word.
 */
public abstract sealed class Registry permits WishedRegistry, EditedRegistry {
  public abstract Assignment of(int group);

  /** Returns the groups that have zones, in ascending order. */
  public abstract List<Integer> groups();

  public abstract int groupOf(String zone);

  /** Returns the group that had the zone before any split. */
  public int firstGroupOf(String zone) {
    return groupOf(zone);
  }

  /** Whether it is going to ask for nothing beyond what {@link #of} shows. */
  abstract boolean isAtRest();

  /** Returns the version that a node's map needs in order to have all the sites. */
  abstract long version();

  abstract void take(MapChange.Report report);

  /** Returns the map that a node with an empty disk and those settings has. */
  abstract Topology firstMap(ClusterConfig config);

  /** Returns what tells a node, at any later time, how things stand now. */
  abstract Consumer<Node> news();
}
