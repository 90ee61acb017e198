package io.viewq.api.connection;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.wire.ErrorCode;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The client ports' metrics. Every label comes from an enum, so clients cannot add series. */
public final class PortMetrics {
  private static final double[] BUCKET_SECONDS = {
    0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 60
  };
  private static final int VERBS = Verb.values().length;

  private final Histogram durations;
  private final Counter drops;

  /** Spares each request a look-up by its labels. */
  private final Map<ErrorCode, AtomicReferenceArray<@Nullable DistributionDataPoint>> byOutcome =
      new EnumMap<>(ErrorCode.class);

  PortMetrics(PrometheusRegistry registry, SharedBudget seats, SharedBudget buffers) {
    for (ErrorCode code : ErrorCode.values()) {
      byOutcome.put(code, new AtomicReferenceArray<>(Port.values().length * VERBS));
    }
    durations =
        Histogram.builder()
            .name("viewq_request_duration_seconds")
            .help("Time from a request's arrival to its reply.")
            .labelNames("interface", "verb", "outcome")
            .classicOnly()
            .classicUpperBounds(BUCKET_SECONDS)
            .withoutExemplars()
            .register(registry);
    drops =
        Counter.builder()
            .name("viewq_client_connections_dropped_total")
            .help("Client connections that the node ended.")
            .labelNames("reason")
            .withoutExemplars()
            .register(registry);
    GaugeWithCallback.builder()
        .name("viewq_client_connections")
        .help("Open client connections.")
        .callback(gauge -> gauge.call((double) seats.used()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("viewq_client_buffered_bytes")
        .help("Memory that holds unfinished requests and unsent replies.")
        .callback(gauge -> gauge.call((double) buffers.used()))
        .register(registry);
  }

  /** Counts a request that was refused before it could be decoded. */
  public void refused(Port port, ErrorCode code) {
    seriesOf(port, Verb.UNKNOWN, code).observe(0);
  }

  void answered(Port port, Exchange exchange, ErrorCode code) {
    seriesOf(port, exchange.verb(), code)
        .observe(Unit.nanosToSeconds(System.nanoTime() - exchange.startNanos()));
  }

  void dropped(Drop reason) {
    drops.labelValues(label(reason)).inc();
  }

  @SuppressWarnings("EnumOrdinal") // The index never leaves this array.
  private DistributionDataPoint seriesOf(Port port, Verb verb, ErrorCode code) {
    var series = requireNonNull(byOutcome.get(code));
    int index = port.ordinal() * VERBS + verb.ordinal();
    DistributionDataPoint point = series.get(index);
    if (point == null) {
      String outcome = code == ErrorCode.ERROR_CODE_UNSPECIFIED ? "ok" : label(code);
      point = durations.labelValues(label(port), label(verb), outcome);
      series.set(index, point);
    }
    return point;
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
