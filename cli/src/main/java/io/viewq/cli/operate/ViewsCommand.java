package io.viewq.cli.operate;

import static io.viewq.admin.CommandException.usage;

import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.Timeline;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.cli.text.Output;
import io.viewq.cli.text.Table;
import io.viewq.protocol.Placements;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ClusterMap;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code viewq views}. */
@Command(
    name = "views",
    description = "Tells why views changed: lately in the whole cluster, or in one group.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ViewsCommand implements Callable<Integer> {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ssxxx", Locale.ROOT)
          .withZone(ZoneId.systemDefault());

  /** Part of {@code GET /v1/node/groups/G}, oldest first. */
  private record History(int group, long delivered, List<View> views) {}

  private record View(
      long id,
      long position,
      List<String> members,
      String sequencer,
      String cause,
      String reason) {}

  @Mixin private ClusterOptions cluster;

  @Option(names = "--group", paramLabel = "N", description = "List this group's last 100 views.")
  private Optional<Integer> group;

  @Option(names = "--zone", paramLabel = "ZONE", description = "The same, for this zone's group.")
  private Optional<String> zone;

  @Option(
      names = "--timeout",
      defaultValue = "30s",
      paramLabel = "DURATION",
      description =
          "How long the survey of the whole cluster may take (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Mixin private Output output;

  @Override
  public Integer call() throws InterruptedException {
    if (group.isPresent() && zone.isPresent()) {
      throw usage("give --group or --zone, not both");
    }
    if (!timeout.isPositive()) {
      throw usage("--timeout must be longer than 0");
    }
    try (Nodes nodes = Nodes.of(cluster.reach(output))) {
      ZoneTable zones = ZoneTable.of(nodes.map());
      Optional<Integer> chosen = group.or(() -> zone.map(zones::groupOf));
      if (chosen.isPresent()) {
        printHistory(nodes, chosen.get());
      } else {
        print(Timeline.survey(nodes, timeout, output::warn));
      }
      return ExitCode.OK.number();
    }
  }

  private void print(Timeline timeline) {
    Table table = new Table("TIME", "CAUSE", "REASON", "GROUPS");
    for (Timeline.Event event : timeline.events().reversed()) {
      table.row(
          TIME.format(Instant.ofEpochMilli(event.atMs())),
          event.cause(),
          event.reason(),
          Terminal.ranges(event.groups()) + (event.partial() ? " and perhaps others" : ""));
    }
    output.print(timeline, table::print);
  }

  /** Replicas list the same views, but one that is cut off lacks the latest. */
  private void printHistory(Nodes nodes, int number) {
    ClusterMap map = nodes.map();
    ZoneTable zones = ZoneTable.of(map);
    if (!zones.hasGroup(number)) {
      throw usage(
          "the cluster's groups are "
              + Terminal.ranges(zones.groups()).replace("-", " to ").replace(",", " and "));
    }
    History history =
        Collections.max(
            nodes.ask(
                Placements.of(map, number).getReplicasList(),
                "/v1/node/groups/" + number,
                History.class,
                Nodes.TIMEOUT),
            Comparator.comparingLong(History::delivered));
    Table table = new Table("GROUP", "VIEW", "POSITION", "MEMBERS", "SEQUENCER", "CAUSE", "REASON");
    for (View view : history.views()) {
      table.row(
          history.group(),
          view.id(),
          view.position(),
          String.join(",", view.members()),
          view.sequencer(),
          view.cause(),
          view.reason());
    }
    output.print(history, table::print);
  }
}
