package io.viewq.simulator.check;

import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.HasLevel;
import io.viewq.simulator.observe.Observation.LevelRose;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The cluster's level rises only with every node's consent, and no group's is ahead of it, so until
 * then a node can go back. All replicas of a group have one level at each position, which their
 * programs know, and in the end it is the cluster's.
 */
final class LevelChecker extends Checker {
  private final Map<Integer, NavigableMap<Long, Integer>> levelsByPosition = new TreeMap<>();
  private int clusterLevel;

  LevelChecker(History history, int firstLevel) {
    super(history);
    clusterLevel = firstLevel;
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case LevelRose rose -> {
        require(
            Collections.min(rose.answers()) >= rose.level(), "the level rose without a node", rose);
        clusterLevel = rose.level();
      }
      case HasLevel has -> check(has);
      default -> {}
    }
  }

  @Override
  void finish() {
    levelsByPosition.forEach(
        (group, levels) ->
            require(
                levels.lastEntry().getValue() == clusterLevel,
                "a group stays behind the cluster",
                group));
  }

  private void check(HasLevel has) {
    require(has.level() <= clusterLevel, "a group is ahead of the cluster", has);
    require(has.level() <= has.highest(), "a program works at a level that it lacks", has);
    NavigableMap<Long, Integer> levels =
        levelsByPosition.computeIfAbsent(has.replica().group(), _ -> new TreeMap<>());
    Map.Entry<Long, Integer> before = levels.floorEntry(has.position());
    Map.Entry<Long, Integer> after = levels.ceilingEntry(has.position());
    require(
        (before == null || before.getValue() <= has.level())
            && (after == null || has.level() <= after.getValue()),
        "a group's level fell, or two replicas differ",
        has,
        levels);
    levels.put(has.position(), has.level());
  }
}
