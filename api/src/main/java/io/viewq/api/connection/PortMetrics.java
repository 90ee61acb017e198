package io.viewq.api.connection;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.wire.ErrorCode;
import java.util.Locale;

/** The client ports' metrics. Every label comes from an enum, so clients cannot add series. */
public final class PortMetrics {
  private final RequestDurations durations;
  private final RequestDurations.Tally tally;
  private final Counter drops;

  private PortMetrics(RequestDurations durations, Counter drops) {
    this.durations = durations;
    this.tally = durations.newTally();
    this.drops = drops;
  }

  PortMetrics(PrometheusRegistry registry, SharedBudget seats, SharedBudget buffers) {
    durations = new RequestDurations();
    tally = durations.newTally();
    registry.register(durations);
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

  /** Returns the same metrics for another thread. Only one may count requests through each. */
  PortMetrics forAnotherThread() {
    return new PortMetrics(durations, drops);
  }

  /** Counts a request that was refused before it could be decoded. */
  public void refused(Port port, ErrorCode code) {
    tally.add(port, Verb.UNKNOWN, code, 0);
  }

  void answered(Port port, Exchange exchange, ErrorCode code) {
    tally.add(port, exchange.verb(), code, System.nanoTime() - exchange.startNanos());
  }

  void dropped(Drop reason) {
    drops.labelValues(label(reason)).inc();
  }

  static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
