package io.viewq.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.viewq.protocol.ZonePrefix;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteMetricsTest {
  private static final MetricSnapshots COUNTS =
      MetricSnapshots.of(
          GaugeSnapshot.builder()
              .name("viewq_group_dead_tasks")
              .dataPoint(count(Labels.of("group", "0")))
              .dataPoint(count(Labels.of("group", "2", "site", "wh07")))
              .build());

  @Test
  void aCountOfTasksIsOnlyForATokenThatHasAllTheZonesInIt() {
    assertThat(groupsSeenWith(ZonePrefix.of(""))).containsExactlyInAnyOrder("0", "2");
    assertThat(groupsSeenWith(ZonePrefix.ofSite("wh07"))).containsExactly("2");
    assertThat(groupsSeenWith(ZonePrefix.of("wh07-"))).containsExactly("2");
    assertThat(groupsSeenWith(ZonePrefix.of("wh07-dry"))).isEmpty();
  }

  private static List<String> groupsSeenWith(ZonePrefix zones) {
    return SiteMetrics.seenWith(zones, COUNTS).get(0).getDataPoints().stream()
        .map(it -> it.getLabels().get("group"))
        .toList();
  }

  private static GaugeDataPointSnapshot count(Labels labels) {
    return GaugeDataPointSnapshot.builder().labels(labels).value(1).build();
  }
}
