package io.viewq.api.http;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;

/** A gauge's sample for something that may belong to a site. */
public final class SiteSample {
  private SiteSample() {}

  /** An empty site gives no label, so a cluster without sites has none. */
  public static GaugeDataPointSnapshot of(Labels labels, String site, double value) {
    return GaugeDataPointSnapshot.builder()
        .labels(site.isEmpty() ? labels : labels.add("site", site))
        .value(value)
        .build();
  }
}
