package io.viewq.simulator.cluster;

import io.viewq.group.Assignment;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation.Wished;
import java.util.ArrayList;
import java.util.List;

/**
 * The hosts' record of where each group lives and should. It stands in for the directory: it never
 * forgets, but a node may be unable to reach it, or act on its old word.
 */
public final class Registry {
  private final World world;
  private final List<Assignment> assignments;

  Registry(Setup setup, World world) {
    this.world = world;
    assignments = new ArrayList<>(setup.foundingAssignments());
  }

  public Assignment of(int group) {
    return assignments.get(group);
  }

  /** Asks a group to move to these nodes, which are in order of preference. */
  public void wish(int group, List<NodeId> replicas) {
    assignments.set(group, of(group).wishing(replicas));
    world.report(new Wished(group, of(group).wish()));
    world.trace().print("all", () -> "WISHES for group %d: %s".formatted(group, of(group).wish()));
  }

  void record(int group, Lineup lineup) {
    assignments.set(group, of(group).recording(lineup));
  }

  List<Assignment> all() {
    return List.copyOf(assignments);
  }
}
