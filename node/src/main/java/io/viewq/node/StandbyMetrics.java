package io.viewq.node;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.api.backend.CopyState;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.node.standby.StandbyWork;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** A node's metrics of standbys. Their label {@code site} names the site that is copied. */
final class StandbyMetrics {
  private StandbyMetrics() {}

  static void addTo(
      PrometheusRegistry registry, NodeId self, StandbyWork work, Supplier<Topology> maps) {
    GaugeWithCallback.builder()
        .name("viewq_standby_keepers")
        .help("The nodes of 'place' that are to keep copies of that site's groups, by the map.")
        .labelNames("site", "place")
        .callback(
            sample -> {
              for (Site site : Standbys.sitesOf(maps.get())) {
                Standby standby = requireNonNull(site.standby());
                sample.call(standby.nodes().size(), site.name(), standby.host());
              }
            })
        .register(registry);
    bySite(
        registry,
        "viewq_standby_lag_seconds",
        "Since this node's copies of that site last held all that it had acknowledged, or else were begun. It is +Inf if that is unknown.",
        () ->
            over(
                work,
                copy -> copy.knowsLag() ? copy.lagMillis() / 1e3 : Double.POSITIVE_INFINITY,
                Math::max));
    bySite(
        registry,
        "viewq_standby_missing_groups",
        "That site's groups of which this node has no whole copy yet.",
        () -> missing(maps.get(), self, work.copies()));
    bySite(
        registry,
        "viewq_standby_stopped_groups",
        "This node's copies of that site that cannot get on. 'viewq status' says why.",
        () ->
            over(work, copy -> copy.obstacle().isEmpty() || isOldData(copy) ? 0 : 1, Double::sum));
    bySite(
        registry,
        "viewq_unfenced",
        "1 while the old nodes of that site may still serve, since it was promoted or replaced.",
        () -> unfenced(maps.get()));
    CounterWithCallback.builder()
        .name("viewq_standby_received_bytes_total")
        .help("What this node has pulled across that site's uplink, compressed.")
        .labelNames("site")
        .callback(
            sample ->
                work.receivedBytes()
                    .forEach((site, bytes) -> sample.call(bytes.doubleValue(), site)))
        .register(registry);
    GaugeWithCallback.builder()
        .name("viewq_standby_spool_bytes")
        .help("What spool/ holds for a standby that is behind.")
        .callback(sample -> sample.call((double) work.spoolBytes()))
        .register(registry);
  }

  /** Goes by the map, since a group that the node has not even begun to copy is missing too. */
  private static Map<String, Double> missing(Topology map, NodeId self, List<CopyState> copies) {
    Set<Integer> whole =
        copies.stream()
            .filter(it -> it.isWhole() && !isOldData(it))
            .map(CopyState::group)
            .collect(toSet());
    return Standbys.sitesOf(map).stream()
        .filter(site -> requireNonNull(site.standby()).keepers().contains(self))
        .collect(
            toMap(
                Site::name,
                site ->
                    (double)
                        Standbys.groupsOf(map, site.name()).stream()
                            .filter(it -> !whole.contains(it))
                            .filter(it -> !map.group(it).assignment().names(self))
                            .count()));
  }

  private static boolean isOldData(CopyState copy) {
    return copy.obstacle().equals(CopyState.KEPT);
  }

  private static Map<String, Double> unfenced(Topology map) {
    return map.sites().stream()
        .filter(site -> site.standby() != null || !site.fences().isEmpty())
        .collect(toMap(it -> it.name(), it -> Fences.isUnfenced(map, it.name()) ? 1.0 : 0.0));
  }

  private static Map<String, Double> over(
      StandbyWork work, ToDoubleFunction<CopyState> value, BinaryOperator<Double> merge) {
    return work.copies().stream().collect(toMap(CopyState::site, value::applyAsDouble, merge));
  }

  private static void bySite(
      PrometheusRegistry registry, String name, String help, Supplier<Map<String, Double>> values) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("site")
        .callback(sample -> values.get().forEach((site, value) -> sample.call(value, site)))
        .register(registry);
  }
}
