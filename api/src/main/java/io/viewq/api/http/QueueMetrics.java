package io.viewq.api.http;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.viewq.api.backend.Backend;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.QueueInfo;

/** The metrics of queues. They are in no registry, since a token sees only its own zones'. */
final class QueueMetrics {
  private QueueMetrics() {}

  static MetricSnapshots of(Backend.Queues found, ZoneTable zones) {
    GaugeSnapshot.Builder tasks =
        gauge("viewq_queue_tasks", "Unfinished tasks, in the groups that this node sequences.");
    GaugeSnapshot.Builder oldest =
        gauge(
            "viewq_queue_oldest_ready_seconds",
            "For how long the oldest ready task has been ready, or 0 if there is none.");
    GaugeSnapshot.Builder looping =
        gauge(
            "viewq_queue_crash_looping_tasks",
            "Held tasks that were resumed more than max_attempts times. Absent if there is none.");
    for (QueueInfo queue : found.queues()) {
      Labels name = Labels.of("zone", queue.getZone(), "queue", queue.getQueue());
      String site = zones.siteOf(zones.groupOf(queue.getZone())).orElse("");
      tasks
          .dataPoint(count(name, site, "ready", queue.getReady()))
          .dataPoint(count(name, site, "delayed", queue.getDelayed()))
          .dataPoint(count(name, site, "blocked", queue.getBlocked()))
          .dataPoint(count(name, site, "claimed", queue.getClaimed()))
          .dataPoint(count(name, site, "overdue", queue.getOverdue()))
          .dataPoint(count(name, site, "dead", queue.getDead()));
      oldest.dataPoint(SiteSample.of(name, site, queue.getOldestReadyMs() / 1e3));
      if (queue.getCrashLooping() > 0) {
        looping.dataPoint(SiteSample.of(name, site, (double) queue.getCrashLooping()));
      }
    }
    GaugeSnapshot.Builder incomplete =
        gauge(
                "viewq_queue_metrics_incomplete",
                "1 if this scrape lacks queues: they are too many, or a group did not answer.")
            .dataPoint(SiteSample.of(Labels.EMPTY, "", found.isWhole() ? 0 : 1));
    return MetricSnapshots.of(tasks.build(), oldest.build(), looping.build(), incomplete.build());
  }

  private static GaugeSnapshot.Builder gauge(String name, String help) {
    return GaugeSnapshot.builder().name(name).help(help);
  }

  private static GaugeDataPointSnapshot count(Labels queue, String site, String state, long tasks) {
    return SiteSample.of(queue.add("state", state), site, (double) tasks);
  }
}
