package io.viewq.simulator.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.group.log.Mark;
import io.viewq.rows.Cursor;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.StateDropped;
import io.viewq.simulator.observe.Observation.StateSetAside;
import io.viewq.simulator.observe.Observation.TaskSetAside;
import io.viewq.simulator.observe.Observer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;

/**
 * When a node deletes a group's state, each task in that is still on some disk, or an operator has
 * discarded it by name. It reads the disks, and asks no node what it believes.
 */
final class CustodyChecker implements Observer {
  /** The tag of a task's own row. Events and sessions name tasks too, and cannot stand for them. */
  private static final byte TASK_ROW = 0x10;

  private final Machines machines;
  private final Set<String> setAside = new HashSet<>();

  /** What each machine has dropped, and may still be read in the unused parts of its log. */
  private final Map<NodeId, Set<String>> dropped = new HashMap<>();

  /** The fences' groups that an operator is discarding, or has discarded. */
  private final Map<MapChange, List<Fence.Group>> discards = new HashMap<>();

  CustodyChecker(Machines machines) {
    this.machines = machines;
  }

  /** Takes an operator's word before the directory does, since nodes may act on it first. */
  void proposing(MapChange change, Topology map) {
    if (change instanceof MapChange.DiscardOldData word) {
      discards.putIfAbsent(
          change,
          Fences.of(map, word.site()).stream().flatMap(it -> it.groups().stream()).toList());
    }
  }

  void refused(MapChange change) {
    discards.remove(change);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case StateSetAside(_, Store state) -> setAside.addAll(tasksIn(state));
      case TaskSetAside(_, String line) -> setAside.addAll(tasksIn(line));
      case StateDropped drop -> check(drop);
      default -> {}
    }
  }

  private void check(StateDropped drop) {
    Set<String> missing = tasksIn(drop.state());
    dropped.computeIfAbsent(drop.replica().node(), _ -> new HashSet<>()).addAll(missing);
    if (missing.isEmpty() || isDiscarded(drop)) {
      return;
    }
    missing.removeAll(setAside);
    for (Node machine : machines.installed()) {
      machine.states().forEach(state -> missing.removeAll(tasksIn(state)));
    }
    for (Node machine : missing.isEmpty() ? List.<Node>of() : machines.installed()) {
      Set<String> logged = tasksIn(machine.disk().contents());
      logged.removeAll(dropped.getOrDefault(machine.id(), Set.of()));
      missing.removeAll(logged);
    }
    if (!missing.isEmpty()) {
      throw new CheckFailure(
          "the last copy of a task was deleted", "%s had %s".formatted(drop.replica(), missing));
    }
    machines.world.trace().reach("dropped state had an heir");
  }

  private boolean isDiscarded(StateDropped drop) {
    long era = Mark.of(drop.state().checkpoint()).epoch().era();
    return discards.values().stream()
        .flatMap(List::stream)
        .anyMatch(old -> old.group() == drop.replica().group() && era < old.era());
  }

  private static Set<String> tasksIn(Store state) {
    StringBuilder text = new StringBuilder();
    try (Cursor rows = state.scan(Table.ROWS, new byte[] {TASK_ROW}, new byte[] {TASK_ROW + 1})) {
      while (rows.next()) {
        text.append(new String(rows.key(), ISO_8859_1));
      }
    }
    try (Cursor runs = state.scan(Table.RUNS, new byte[0], new byte[] {-1})) {
      while (runs.next()) {
        text.append(new String(runs.value(), ISO_8859_1));
      }
    }
    return tasksIn(text);
  }

  private static Set<String> tasksIn(CharSequence text) {
    Set<String> ids = new TreeSet<>();
    SingleOwnerChecker.TASK.matcher(text).results().map(MatchResult::group).forEach(ids::add);
    return ids;
  }
}
