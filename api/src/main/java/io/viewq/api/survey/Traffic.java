package io.viewq.api.survey;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Requests that a node has answered: in all, or in one second.
 *
 * @param refused those that the client had to send again
 * @param waits how long they took, by ascending bound; waiting claims are left out
 */
record Traffic(double requests, double refused, List<Bucket> waits) {
  static final Traffic NONE = new Traffic(0, 0, List.of());

  /** The requests that took longer than the previous bucket's bound, up to this one's. */
  record Bucket(double upToMs, double count) {}

  Traffic plus(Traffic other) {
    SortedMap<Double, Double> counts = new TreeMap<>();
    for (Traffic part : List.of(this, other)) {
      part.waits.forEach(bucket -> counts.merge(bucket.upToMs, bucket.count, Double::sum));
    }
    return new Traffic(
        requests + other.requests,
        refused + other.refused,
        counts.entrySet().stream().map(sum -> new Bucket(sum.getKey(), sum.getValue())).toList());
  }

  /** Returns the rates between two totals, or null if the node has restarted in between. */
  @Nullable Traffic perSecondSince(Traffic earlier, long elapsedMillis) {
    Traffic gain = plus(earlier.times(-1));
    boolean hasRestarted =
        elapsedMillis <= 0
            || gain.requests < 0
            || gain.refused < 0
            || gain.waits.stream().anyMatch(bucket -> bucket.count < 0);
    return hasRestarted ? null : gain.times(1e3 / elapsedMillis);
  }

  /** Estimates the wait that this share of requests stayed within, as Prometheus would; or 0. */
  double waitMillis(double share) {
    double rank = share * waits.stream().mapToDouble(Bucket::count).sum();
    double fromMillis = 0;
    for (Bucket bucket : waits) {
      if (bucket.count > 0 && rank <= bucket.count) {
        return fromMillis + (bucket.upToMs - fromMillis) * rank / bucket.count;
      }
      rank -= bucket.count;
      fromMillis = bucket.upToMs;
    }
    return 0;
  }

  private Traffic times(double factor) {
    return new Traffic(
        requests * factor,
        refused * factor,
        waits.stream().map(bucket -> new Bucket(bucket.upToMs, bucket.count * factor)).toList());
  }
}
