package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Terminal;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.wire.QueueInfo;
import java.util.Locale;

/** Counts the tasks at a site that are neither completed nor cancelled. */
final class UnfinishedTasks {
  private UnfinishedTasks() {}

  /** Throws if there are any, or if some of the site's groups cannot say. */
  static void requireNone(ViewqClient client, Topology map, String site) {
    SiteQueues found = SiteQueues.of(client, map, site);
    if (!found.silent().isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "groups %s of %s did not count their tasks, so nothing was changed; run this again"
              .formatted(Terminal.ranges(found.silent()), site));
    }
    long tasks = 0;
    String example = "";
    for (QueueInfo queue : found.queues()) {
      if (countIn(queue) > 0) {
        tasks += countIn(queue);
        example = "queue %s of zone %s".formatted(queue.getQueue(), queue.getZone());
      }
    }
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

  private static long countIn(QueueInfo queue) {
    return queue.getReady()
        + queue.getDelayed()
        + queue.getBlocked()
        + queue.getClaimed()
        + queue.getOverdue()
        + queue.getDead();
  }
}
