package io.viewq.cli.operate;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.text.Terminal;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.cli.text.Table;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.NodeId;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Prints the standbys' condition for people. */
final class StandbyText {
  private StandbyText() {}

  static void print(PrintWriter out, List<StandbyHealth> standbys) {
    Table table =
        new Table("STANDBY-OF", "SERVES-AT", "AT", "STATE", "LAG", "GROUPS", "MBIT", "KEEPERS");
    for (StandbyHealth standby : standbys) {
      table.row(
          standby.site(),
          standby.servesAt().equals(standby.site()) ? "" : standby.servesAt(),
          standby.host(),
          Terminal.word(standby.state()),
          Optional.ofNullable(standby.lagMs())
              .map(StandbyText::lag)
              .orElse(standby.wholeGroups() > 0 ? "unknown" : ""),
          standby.state() == StandbyHealth.State.UNKNOWN || standby.keepers().isEmpty()
              ? ""
              : standby.wholeGroups() + "/" + standby.groups(),
          standby.mbit(),
          keepers(standby));
    }
    table.withoutEmpty("SERVES-AT").print(out);
    standbys.stream()
        .filter(it -> it.keepers().isEmpty())
        .forEach(
            it ->
                out.printf(
                    "%s has no standby until 'viewq standby discard %1$s', since %s keeps its old data.%n",
                    it.site(), it.host()));
  }

  static String ofUnfenced(String site) {
    return "%s is UNFENCED: its old nodes may still give out tasks. Let them reach another site; or stop them, and run 'viewq resume --site %1$s --old-nodes-stopped'."
        .formatted(site);
  }

  private static String lag(long millis) {
    Duration lag = Duration.ofMillis(millis);
    if (lag.toMinutes() == 0) {
      return "%.1fs".formatted(millis / 1e3);
    }
    return lag.toHours() == 0
        ? "%dm%02ds".formatted(lag.toMinutes(), lag.toSecondsPart())
        : "%dh%02dm".formatted(lag.toHours(), lag.toMinutesPart());
  }

  /** Names together those that are alike, and says how they differ from the whole. */
  private static String keepers(StandbyHealth standby) {
    Map<String, List<String>> byNote = new TreeMap<>();
    for (StandbyHealth.Keeper keeper : standby.keepers()) {
      String state = keeper.state() == standby.state() ? "" : Terminal.word(keeper.state());
      byNote
          .computeIfAbsent(
              keeper.problem().isEmpty() ? state : keeper.problem(), _ -> new ArrayList<>())
          .add(keeper.node());
    }
    return byNote.entrySet().stream()
        .map(
            it ->
                it.getValue().stream()
                        .map(TopologyJson::node)
                        .sorted()
                        .map(NodeId::toString)
                        .collect(joining(","))
                    + (it.getKey().isEmpty() ? "" : ": " + it.getKey()))
        .collect(joining(" | "));
  }
}
