package io.viewq.cli.operate;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.Health.Group;
import io.viewq.admin.nodes.Health.Unready;
import io.viewq.admin.text.Terminal;
import io.viewq.api.backend.NodeVersion;
import io.viewq.api.backend.SiteSummary;
import io.viewq.cli.text.Table;
import io.viewq.state.levels.Program;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Prints a cluster's condition for people. */
final class HealthText {
  /** See {@link Nodes#refuseForLackOfAMap}. */
  static final String NO_MAP =
      "every request is refused until the directory says which tokens are revoked: start its nodes"
          + " with their data; or, if that is lost, run 'viewq cluster recover'";

  private static final String DIRECTORY = "directory";
  private static final String SITE = "SITE";
  private static final String VERSION = "VERSION";

  private record Condition(String site, String state, int canLose, String reasons) {
    Condition(Group group, Health health) {
      this(health.siteOf(group), stateOf(group), group.canLose(), HealthText.reasons(group));
    }

    void addTo(Table table, String groups) {
      table.row(groups, site, state, canLose, reasons);
    }
  }

  private HealthText() {}

  private static String stateOf(Group group) {
    if (!group.serves()) {
      return "waiting";
    }
    return group.quarantined() ? "quarantined" : "serving";
  }

  static void summary(PrintWriter out, Health health) {
    int groups = health.groups().size();
    int canLose = health.groups().stream().mapToInt(Group::canLose).min().orElse(0);
    String verdict =
        health.waiting().isEmpty()
            ? "all %d groups serve, and each can take %d more %s"
                .formatted(groups, canLose, canLose == 1 ? "failure" : "failures")
            : "%d of %d groups are not serving".formatted(health.waiting().size(), groups);
    out.println(Terminal.escape("Cluster " + health.clusterId() + ": " + verdict + "."));
    List<Integer> quarantined = health.quarantined();
    if (!quarantined.isEmpty()) {
      out.printf(
          "Quarantined since a recovery, restore or promotion: %s %s. Each of their zones gives out no task until its 'viewq resume'. Robots may be moving in those that have had one; 'viewq queues ZONE' tells.%n",
          quarantined.size() == 1 ? "group" : "groups", Terminal.ranges(quarantined));
    }
    if (!health.sites().isEmpty() && !health.waiting().isEmpty()) {
      sitesInTrouble(out, health);
    }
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
    if (health.programs().findAny().isPresent()) {
      level(out, health);
    }
  }

  /** A command that is run from a site cannot tell another that is down from a broken link. */
  private static void sitesInTrouble(PrintWriter out, Health health) {
    Set<String> troubled = health.waiting().stream().map(health::siteOf).collect(toSet());
    Set<String> running = Set.copyOf(health.running());
    health.sites().stream()
        .collect(
            groupingBy(
                site -> {
                  if (!troubled.contains(site.site())) {
                    return "Serving all their zones";
                  }
                  return site.nodes().stream().anyMatch(running::contains)
                      ? "Not serving some zones"
                      : "Down, or cut off from here and serving by themselves";
                },
                TreeMap::new,
                mapping(SiteSummary::site, joining(", "))))
        .forEach((state, sites) -> out.println(Terminal.escape(state + ": " + sites + ".")));
  }

  static void nodes(PrintWriter out, Health health) {
    Table table = new Table("NODE", "ADDRESS", SITE, "STATE", "READY", "SEQUENCES", VERSION);
    for (Health.Node node : health.nodes()) {
      table.row(
          node.node(),
          node.address(),
          health.siteOf(node),
          node.state(),
          node.ready() + "/" + node.replicas(),
          node.sequences(),
          Optional.ofNullable(node.program()).map(NodeVersion::version).orElse(""));
    }
    table.withoutEmpty(SITE).withoutEmpty(VERSION).print(out);
  }

  private static void level(PrintWriter out, Health health) {
    int level = health.level();
    List<String> tooOld = health.nodesWhose(program -> program.highestLevel() < level);
    String advice = "";
    if (!tooOld.isEmpty()) {
      advice =
          " Too old for that, and refused until upgraded: %s.".formatted(String.join(", ", tooOld));
    } else if (health.programs().anyMatch(program -> program.highestLevel() > level)) {
      advice =
          " Once every node runs the new version, run 'viewq cluster upgrade'. Until then any can go back.";
    } else if (level < Program.CURRENT.highestLevel()) {
      advice =
          " For level %d, restart each node on viewq %s, and run 'viewq cluster upgrade'."
              .formatted(Program.CURRENT.highestLevel(), Program.CURRENT.version());
    }
    out.println(Terminal.escape("It is at level " + level + "." + advice));
  }

  static void eachGroup(PrintWriter out, Health health) {
    Table table = new Table("GROUP", SITE, "SEQUENCER", "READY", "CAN-LOSE", "NOT-READY");
    health.groups().forEach(group -> addRow(table, group.group(), health.siteOf(group), group));
    addRow(table, DIRECTORY, "", health.directory());
    table.withoutEmpty(SITE).print(out);
  }

  private static void addRow(Table table, Object name, String site, Group group) {
    table.row(
        name,
        site,
        Objects.requireNonNullElse(group.sequencer(), ""),
        String.join(",", group.ready()),
        group.canLose(),
        reasons(group));
  }

  /** Prints one row for all the groups that are in the same condition. */
  static void likeGroups(PrintWriter out, Health health, List<Group> groups) {
    likeGroups(out, health, groups, null);
  }

  static void likeGroups(
      PrintWriter out, Health health, List<Group> groups, @Nullable Group directory) {
    Table table = new Table("GROUPS", SITE, "STATE", "CAN-LOSE", "NOT-READY");
    groups.stream()
        .collect(
            groupingBy(
                group -> new Condition(group, health),
                LinkedHashMap::new,
                mapping(Group::group, toList())))
        .forEach((condition, numbers) -> condition.addTo(table, Terminal.ranges(numbers)));
    if (directory != null) {
      new Condition(directory, health).addTo(table, DIRECTORY);
    }
    table.withoutEmpty(SITE).print(out);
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
