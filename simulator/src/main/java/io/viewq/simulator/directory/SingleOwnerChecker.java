package io.viewq.simulator.directory;

import io.viewq.group.NodeId;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.TaskSetAside;
import io.viewq.simulator.observe.Observer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * No zone has two owners that serve: whatever answers for a zone has its last acknowledged task,
 * unless that has been set aside for an operator. It judges by answers alone.
 *
 * <p>Only an operator's word excuses a second owner, and only on the other side of a cut.
 */
final class SingleOwnerChecker implements Observer {
  /**
   * An acknowledged task.
   *
   * @param era that of its group, by the map of the node that acknowledged it
   * @param period counts the operator's acts that may have cost it
   */
  record Written(
      String zone, String id, NodeId machine, int side, int group, long era, int period) {}

  /** Matches the ids that {@link ZoneProbes} gives its tasks. */
  static final Pattern TASK = Pattern.compile("task-\\d+\\.");

  private final Machines machines;

  /** By zone, and then by side. */
  private final Map<String, Map<Integer, Written>> last = new TreeMap<>();

  private final Set<String> setAside = new HashSet<>();
  private int period;
  private boolean mayDifferBySide;
  private boolean isJudging = true;

  SingleOwnerChecker(Machines machines) {
    this.machines = machines;
  }

  @Override
  public void observe(Observation observation) {
    if (observation instanceof TaskSetAside(_, String line)) {
      Matcher task = TASK.matcher(line);
      while (task.find()) {
        setAside.add(task.group());
      }
    }
  }

  /** Stops judging, while disks are lost or sides first meet. Returns each side's last tasks. */
  List<Written> suspend() {
    List<Written> known = lastTasks();
    isJudging = false;
    period++;
    last.clear();
    return known;
  }

  /** Judges the tasks that are acknowledged from now on. */
  void resume() {
    var _ = suspend();
    isJudging = true;
  }

  /** Says whether an operator has accepted that nodes out of reach may serve the same zones. */
  void allowSidesToDiffer(boolean isAllowed) {
    mayDifferBySide = isAllowed;
  }

  List<Written> lastTasks() {
    List<Written> all = new ArrayList<>();
    last.values().forEach(bySide -> all.addAll(bySide.values()));
    return all;
  }

  boolean isSetAside(Written task) {
    return setAside.contains(task.id());
  }

  void written(RunningNode node, int group, String zone, String id) {
    int side = machines.sideOf(node.machine());
    long era = node.map().hasGroup(group) ? node.map().group(group).assignment().lineup().era() : 0;
    last.computeIfAbsent(zone, _ -> new TreeMap<>())
        .put(side, new Written(zone, id, node.machine().id(), side, group, era, period));
    machines.world.trace().reach("task acknowledged");
  }

  /** Returns the tasks that a read which begins now at that node must find. */
  List<Written> dueAt(RunningNode node, String zone) {
    return last.getOrDefault(zone, Map.of()).values().stream()
        .filter(task -> isDueAt(node, task))
        .toList();
  }

  void read(RunningNode node, int group, Written task, boolean isFound) {
    if (!isFound && isDueAt(node, task) && !isSetAside(task)) {
      throw new CheckFailure(
          "a zone has two owners",
          "group %d on %s lacks %s".formatted(group, node.machine().id(), task));
    }
    machines.world.trace().reach("task read");
  }

  private boolean isDueAt(RunningNode node, Written task) {
    return isJudging
        && task.period() == period
        && (!mayDifferBySide || task.side() == machines.sideOf(node.machine()));
  }
}
