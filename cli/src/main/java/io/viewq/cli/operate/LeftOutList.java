package io.viewq.cli.operate;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.text.Terminal;
import io.viewq.api.backend.LeftOutEvents;
import io.viewq.cli.text.Table;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Prints the operations that recoveries have left out, of the groups that are quarantined. */
public final class LeftOutList {
  private LeftOutList() {}

  /** Prints nothing if there are none. */
  public static void print(Nodes nodes, Health health, PrintWriter out) {
    if (health.quarantined().isEmpty()) {
      return;
    }
    Map<String, List<String>> holders = new TreeMap<>(nodes.taskFilesAt(health.running()));
    holders
        .keySet()
        .removeIf(file -> !health.quarantined().contains(LeftOutEvents.groupOf(file).orElse(-1)));
    if (holders.isEmpty()) {
      return;
    }
    out.println(
        """

        These last operations were left out, since no disk shows that a majority had them. Each may
        have been acknowledged, or reported as aborted:
        """);
    Table table = new Table("TIME", "ZONE", "QUEUE", "TASK", "EVENT", "DETAILS");
    List<String> cutShort = new ArrayList<>();
    holders.forEach(
        (file, names) -> {
          if (LeftOutEvents.areIn(file)) {
            Optional<LeftOutEvents> events = nodes.leftOutEventsAt(names.getFirst(), file);
            events.ifPresent(it -> it.lines().forEach(line -> addRow(table, line)));
            if (events.filter(LeftOutEvents::isWhole).isEmpty()) {
              cutShort.add(file);
            }
          }
        });
    table.print(out);
    cutShort.forEach(file -> out.println(Terminal.escape("More are in " + file + ".")));
    out.println(
        "\nThe list, and the unfinished tasks that they enqueued, are in the nodes' data directories:");
    holders.forEach(
        (file, names) ->
            out.println(Terminal.escape("  " + String.join(",", names) + "  " + file)));
    out.println(
        "Import those that their producers still want: see 'What was left out' in docs/operating/recovery.md.");
  }

  private static void addRow(Table table, String line) {
    JsonNode event = JsonMapper.shared().readTree(line);
    table.row(
        event.path("at").asString(),
        event.path("zone").asString(),
        event.path("queue").asString(),
        event.path("task").asString(),
        event.path("event").asString(),
        Stream.of("worker", "lock", "paused", "capacity")
            .filter(event::has)
            .map(field -> field + "=" + event.get(field).asString())
            .collect(joining(" ")));
  }
}
