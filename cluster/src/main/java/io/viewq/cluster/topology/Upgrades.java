package io.viewq.cluster.topology;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The rule by which the cluster's level rises. */
final class Upgrades {
  private static final int NODES_NAMED = 10;

  private Upgrades() {}

  /**
   * Returns the map at the highest level of any node's release.
   *
   * @param programs of the nodes that have just answered
   * @param waivesAbsent whether to do without the others. A recovery must, since lost nodes can be
   *     removed only after it. One that returns with an older release is refused at its hello, so
   *     the level then rises no further than a recovery needs
   * @throws ConfigException unless every node of the map has answered, and has that level
   */
  static Topology raise(Topology map, List<MapChange.NodeProgram> programs, boolean waivesAbsent) {
    Program newest =
        programs.stream()
            .map(MapChange.NodeProgram::program)
            .max(comparingInt(Program::highestLevel))
            .orElse(null);
    if (newest == null) {
      return map;
    }
    int level = Math.min(newest.highestLevel(), waivesAbsent ? EraGrant.LEVEL : Integer.MAX_VALUE);
    if (level <= map.level()) {
      return map;
    }
    Map<NodeId, Program> answers =
        programs.stream()
            .collect(toMap(MapChange.NodeProgram::node, MapChange.NodeProgram::program));
    Map<String, List<NodeId>> obstacles = new TreeMap<>();
    for (Member member : map.nodes()) {
      Program program = answers.get(member.node());
      if (program == null ? !waivesAbsent : program.highestLevel() < level) {
        String obstacle =
            program == null ? "no answer from" : "viewq " + program.version() + " runs on";
        obstacles.computeIfAbsent(obstacle, _ -> new ArrayList<>()).add(member.node());
      }
    }
    if (!obstacles.isEmpty()) {
      throw new ConfigException(
          "the cluster stays at level %s until every node runs viewq %s (%s). Upgrade and start those, or remove them, and run this again"
              .formatted(
                  map.level(),
                  newest.version(),
                  obstacles.entrySet().stream()
                      .map(it -> it.getKey() + " " + list(it.getValue()))
                      .collect(joining("; "))));
    }
    return map.withLevel(level);
  }

  private static String list(List<NodeId> nodes) {
    return nodes.stream().limit(NODES_NAMED).map(NodeId::toString).collect(joining(", "))
        + (nodes.size() > NODES_NAMED ? " and %s more".formatted(nodes.size() - NODES_NAMED) : "");
  }
}
