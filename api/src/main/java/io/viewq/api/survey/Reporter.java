package io.viewq.api.survey;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.api.backend.Backend.SeenView;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.ClusterMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Makes this node's report, from its replicas and its metrics. */
final class Reporter {
  /** Enough for all that a node remembers of 128 groups. */
  private static final int MAX_CHANGES = 2_048;

  private static final double MAX_WAIT_MILLIS = 120_000;

  /** Pings, the dashboard's own searches and malformed requests say nothing of devices' work. */
  private static final Set<String> IGNORED_VERBS = Set.of("describe_cluster", "search", "unknown");

  private static final Set<String> REFUSALS =
      Set.of("overloaded", "no_quorum", "disk_full", "outcome_unknown");

  private final Backend backend;
  private final PrometheusRegistry registry;

  Reporter(Backend backend, PrometheusRegistry registry) {
    this.backend = backend;
    this.registry = registry;
  }

  /** Leaves out the copies of the sites that have none of those zones. */
  CompletableFuture<SurveyReport> report(ZonePrefix zones) {
    return backend
        .replicas()
        .thenCombineAsync(
            backend.administration().replica(),
            (groups, directory) ->
                reportOn(Stream.concat(groups.stream(), directory.stream()).toList(), zones));
  }

  private SurveyReport reportOn(List<ReplicaState> replicas, ZonePrefix zones) {
    ClusterMap map = backend.clusterMap();
    return new SurveyReport(
        map.getClusterId(),
        new NodeId(map.getNode()).toString(),
        NANOSECONDS.toMillis(System.nanoTime()),
        new SurveyReport.Vitals(
            backend.isReady(),
            gauge("viewq_stuck") != 0,
            gauge("viewq_disk_low") != 0,
            gauge("viewq_disk_free_bytes"),
            gauge("viewq_client_connections")),
        points("viewq_request_duration_seconds", HistogramDataPointSnapshot.class)
            .filter(series -> !IGNORED_VERBS.contains(series.getLabels().get("verb")))
            .map(Reporter::trafficOf)
            .reduce(Traffic.NONE, Traffic::plus),
        backend.suspected().stream().map(NodeId::toString).toList(),
        replicas.stream().map(this::replicaOf).toList(),
        replicas.stream()
            .flatMap(replica -> replica.recent().stream().map(seen -> changeOf(replica, seen)))
            .sorted(comparingLong(SurveyReport.Change::atMs).reversed())
            .limit(MAX_CHANGES)
            .toList(),
        backend.version(),
        backend.copies().stream().filter(copy -> zones.overlapsSite(copy.site())).toList());
  }

  private long gauge(String name) {
    return (long)
        points(name, GaugeDataPointSnapshot.class)
            .mapToDouble(GaugeDataPointSnapshot::getValue)
            .sum();
  }

  private <T extends DataPointSnapshot> Stream<T> points(String name, Class<T> type) {
    return registry.scrape(name::equals).stream()
        .flatMap(metric -> metric.getDataPoints().stream())
        .map(type::cast);
  }

  private static Traffic trafficOf(HistogramDataPointSnapshot series) {
    double count = (double) series.getCount();
    boolean choseToWait = String.valueOf(series.getLabels().get("verb")).startsWith("waiting_");
    return new Traffic(
        count,
        REFUSALS.contains(series.getLabels().get("outcome")) ? count : 0,
        choseToWait
            ? List.of()
            : series.getClassicBuckets().stream().map(Reporter::bucketOf).toList());
  }

  private static Traffic.Bucket bucketOf(ClassicHistogramBucket bucket) {
    // The last bound is infinite, which JSON cannot say.
    return new Traffic.Bucket(
        Math.min(bucket.getUpperBound() * 1e3, MAX_WAIT_MILLIS), (double) bucket.getCount());
  }

  private SurveyReport.Replica replicaOf(ReplicaState replica) {
    Optional<View> view = replica.delivered().view();
    return new SurveyReport.Replica(
        replica.group(),
        replica.status().ready(),
        view.map(View::id).orElse(0L),
        view.map(last -> last.sequencer().toString()).orElse(null),
        replica.status().waitingFor(),
        replica.isQuarantined(),
        replica.delivered().position(),
        backend.splitsOf(replica.group()));
  }

  private static SurveyReport.Change changeOf(ReplicaState replica, SeenView seen) {
    View view = seen.view();
    String cause = view.cause().name().toLowerCase(Locale.ROOT);
    return new SurveyReport.Change(
        replica.group(), view.id(), seen.wallMillis(), cause, view.reason());
  }
}
