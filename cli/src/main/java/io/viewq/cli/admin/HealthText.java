package io.viewq.cli.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.viewq.cli.admin.Health.Group;
import io.viewq.cli.admin.Health.Unready;
import io.viewq.cli.text.Table;
import io.viewq.cli.text.Terminal;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prints a cluster's condition for people. */
final class HealthText {
  /** See {@link Nodes#refuseForLackOfAMap}. */
  static final String NO_MAP =
      "every request is refused until the directory says which tokens are revoked: start its nodes"
          + " with their data; or, if that is lost, run 'viewq cluster recover'";

  private static final String DIRECTORY = "directory";

  private record Condition(boolean serves, int canLose, String reasons) {
    Condition(Group group) {
      this(group.serves(), group.canLose(), HealthText.reasons(group));
    }

    void addTo(Table table, String groups) {
      table.row(groups, serves ? "serving" : "waiting", canLose, reasons);
    }
  }

  private HealthText() {}

  static void summary(PrintWriter out, Health health) {
    int groups = health.groups().size();
    int canLose = health.groups().stream().mapToInt(Group::canLose).min().orElse(0);
    String verdict =
        health.waiting().isEmpty()
            ? "all %d groups serve, and each can take %d more %s"
                .formatted(groups, canLose, canLose == 1 ? "failure" : "failures")
            : "%d of %d groups are not serving".formatted(health.waiting().size(), groups);
    out.println(Terminal.escape("Cluster " + health.clusterId() + ": " + verdict + "."));
    String low =
        health.nodes().stream()
            .filter(Health.Node::diskLow)
            .map(Health.Node::node)
            .collect(joining(", "));
    if (!low.isEmpty()) {
      out.printf("The disk is low on %s, so enqueues may get disk_full.%n", low);
    }
    health.nodes().stream()
        .map(Health.Node::arrivalObstacle)
        .filter(why -> !why.isEmpty())
        .forEach(why -> out.println(Terminal.escape(why) + "."));
  }

  static void nodes(PrintWriter out, Health health) {
    Table table = new Table("NODE", "ADDRESS", "STATE", "READY", "SEQUENCES");
    for (Health.Node node : health.nodes()) {
      table.row(
          node.node(),
          node.address(),
          node.state(),
          node.ready() + "/" + node.replicas(),
          node.sequences());
    }
    table.print(out);
  }

  static void eachGroup(PrintWriter out, Health health) {
    Table table = new Table("GROUP", "SEQUENCER", "READY", "CAN-LOSE", "NOT-READY");
    health.groups().forEach(group -> addRow(table, group.group(), group));
    addRow(table, DIRECTORY, health.directory());
    table.print(out);
  }

  private static void addRow(Table table, Object name, Group group) {
    table.row(
        name,
        Objects.requireNonNullElse(group.sequencer(), ""),
        String.join(",", group.ready()),
        group.canLose(),
        reasons(group));
  }

  /** Prints one row for all the groups that are in the same condition. */
  static void likeGroups(PrintWriter out, List<Group> groups) {
    likeGroups(out, groups, null);
  }

  static void likeGroups(PrintWriter out, List<Group> groups, @Nullable Group directory) {
    Table table = new Table("GROUPS", "STATE", "CAN-LOSE", "NOT-READY");
    groups.stream()
        .collect(groupingBy(Condition::new, LinkedHashMap::new, mapping(Group::group, toList())))
        .forEach((condition, numbers) -> condition.addTo(table, Terminal.ranges(numbers)));
    if (directory != null) {
      new Condition(directory).addTo(table, DIRECTORY);
    }
    table.print(out);
  }

  private static String reasons(Group group) {
    return group.notReady().stream()
        .collect(
            groupingBy(Unready::reason, LinkedHashMap::new, mapping(Unready::node, joining(","))))
        .entrySet()
        .stream()
        .map(reason -> reason.getValue() + ": " + reason.getKey())
        .collect(joining(" | "));
  }
}
