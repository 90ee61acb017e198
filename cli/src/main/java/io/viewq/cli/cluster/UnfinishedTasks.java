package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Terminal;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Counts the tasks at a site that are neither completed nor cancelled. */
final class UnfinishedTasks {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private UnfinishedTasks() {}

  /** Throws if there are any, or if some of the site's groups cannot say. */
  static void requireNone(ViewqClient client, Topology map, String site) {
    Search.Builder search =
        zonesOf(map, site)
            .setIn(Search.newBuilder())
            .setSought(Sought.ALL_QUEUES)
            .setLimit(Limits.TASKS_PER_REQUEST);
    long tasks = 0;
    String example = "";
    Found page;
    do {
      page = client.search(search.build()).deadline(TIMEOUT).run();
      List<Integer> silent =
          page.getUnavailableGroupsList().stream()
              .filter(it -> map.siteOf(it).equals(site))
              .sorted()
              .toList();
      if (!silent.isEmpty()) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "groups %s of %s did not count their tasks, so nothing was changed; run this again"
                .formatted(Terminal.ranges(silent), site));
      }
      for (QueueInfo queue : page.getQueuesList()) {
        if (queue.getSite().equals(site) && countIn(queue) > 0) {
          tasks += countIn(queue);
          example = "queue %s of zone %s".formatted(queue.getQueue(), queue.getZone());
        }
      }
      search.setAfter(page.getNext());
    } while (page.hasNext());
    if (tasks > 0) {
      throw new CommandException(
          ExitCode.REFUSED,
          String.format(
              Locale.ROOT,
              "%s has unfinished tasks: %,d, as in %s. Nothing was changed. Finish or cancel them, move their zones with 'viewq zone move', or give them up with --discard",
              site,
              tasks,
              example));
    }
  }

  /** A zone that has moved to the site may have any name. */
  private static ZonePrefix zonesOf(Topology map, String site) {
    boolean hasOnlyItsOwn =
        map.dataGroups()
            .filter(group -> map.siteOf(group).equals(site))
            .allMatch(it -> map.siteOf(SplitLineage.of(map, it).line().getFirst()).equals(site));
    return hasOnlyItsOwn ? ZonePrefix.ofSite(site) : ZonePrefix.of("");
  }

  private static long countIn(QueueInfo queue) {
    return queue.getReady()
        + queue.getDelayed()
        + queue.getBlocked()
        + queue.getClaimed()
        + queue.getOverdue()
        + queue.getDead();
  }
}
