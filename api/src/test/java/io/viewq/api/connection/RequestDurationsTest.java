package io.viewq.api.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.viewq.protocol.wire.ErrorCode;
import org.junit.jupiter.api.Test;

class RequestDurationsTest {
  @Test
  void aScrapeAddsTheThreadsUpAndABucketIncludesItsBound() {
    RequestDurations durations = new RequestDurations();
    RequestDurations.Tally one = durations.newTally();
    RequestDurations.Tally other = durations.newTally();
    ErrorCode ok = ErrorCode.ERROR_CODE_UNSPECIFIED;
    one.add(Port.HTTP, Verb.CLAIM, ok, 500_000);
    other.add(Port.HTTP, Verb.CLAIM, ok, 0);
    other.add(Port.HTTP, Verb.CLAIM, ok, 500_001);
    one.add(Port.HTTP, Verb.CLAIM, ok, 61_000_000_000L);
    one.add(Port.NATIVE, Verb.UNKNOWN, ErrorCode.OVERLOADED, 0);

    var series = ((HistogramSnapshot) durations.collect()).getDataPoints();

    assertThat(series)
        .extracting(it -> it.getLabels())
        .containsExactly(
            Labels.of("interface", "http", "verb", "claim", "outcome", "ok"),
            Labels.of("interface", "native", "verb", "unknown", "outcome", "overloaded"));
    assertThat(series.getFirst().getClassicBuckets())
        .extracting(it -> it.getCount())
        .containsExactly(2L, 1L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 1L);
    assertThat(series.getFirst().getSum()).isCloseTo(61.001, within(1e-6));
  }
}
