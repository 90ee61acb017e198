package io.viewq.api.http;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.viewq.protocol.ZonePrefix;
import java.util.List;

/**
 * Keeps from a token the series of sites in which it has no zone, such as their standbys, backups
 * and counts of tasks. It still sees how all nodes and groups stand, as on the other pages: the
 * alerts would take a group without series for one that is down.
 */
final class SiteMetrics {
  private SiteMetrics() {}

  static MetricSnapshots seenWith(ZonePrefix zones, MetricSnapshots all) {
    return new MetricSnapshots(
        all.stream().map(it -> isOfNodesOrGroups(it) ? it : seenWith(zones, it)).toList());
  }

  private static boolean isOfNodesOrGroups(MetricSnapshot metric) {
    String name = metric.getMetadata().getName();
    return name.equals("viewq_node_info")
        || name.startsWith("viewq_site_")
        || (name.startsWith("viewq_group_") && !name.endsWith("_tasks"));
  }

  private static MetricSnapshot seenWith(ZonePrefix zones, MetricSnapshot metric) {
    return switch (metric) {
      case GaugeSnapshot it when it.getMetadata().getName().endsWith("_tasks") ->
          new GaugeSnapshot(
              it.getMetadata(),
              it.getDataPoints().stream().filter(count -> hasAllZonesOf(count, zones)).toList());
      case GaugeSnapshot it -> new GaugeSnapshot(it.getMetadata(), seen(zones, it.getDataPoints()));
      case CounterSnapshot it ->
          new CounterSnapshot(it.getMetadata(), seen(zones, it.getDataPoints()));
      default -> metric; // No histogram has a site.
    };
  }

  /** A count of tasks is of all its site's zones, or without a site may be of any. */
  private static boolean hasAllZonesOf(DataPointSnapshot count, ZonePrefix zones) {
    String site = count.getLabels().get("site");
    return site == null ? zones.text().isEmpty() : zones.covers(site + "-");
  }

  private static <T extends DataPointSnapshot> List<T> seen(ZonePrefix zones, List<T> series) {
    return series.stream()
        .filter(
            it -> {
              String site = it.getLabels().get("site");
              return site == null || zones.overlapsSite(site);
            })
        .toList();
  }
}
