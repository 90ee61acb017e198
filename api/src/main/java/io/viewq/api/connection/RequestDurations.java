package io.viewq.api.connection;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import io.viewq.protocol.wire.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The histogram of the time that requests take. Each client thread counts by itself, and a scrape
 * adds the threads up. The library's histogram takes several atomic updates for each request.
 */
@SuppressWarnings({"EnumOrdinal", "ProtocolBufferOrdinal"}) // The indexes never leave this class.
final class RequestDurations implements Collector {
  private static final String NAME = "viewq_request_duration_seconds";
  private static final double[] BUCKET_SECONDS = {
    0.0005,
    0.001,
    0.0025,
    0.005,
    0.01,
    0.025,
    0.05,
    0.1,
    0.25,
    0.5,
    1,
    2.5,
    5,
    60,
    Double.POSITIVE_INFINITY
  };
  private static final long[] BUCKET_NANOS =
      Arrays.stream(BUCKET_SECONDS).mapToLong(seconds -> Math.round(seconds * 1e9)).toArray();

  /** A series has a count for each bucket, and then the bits of the sum, which is a double. */
  private static final int SUM = BUCKET_SECONDS.length;

  private static final int VERBS = Verb.values().length;
  private static final int CODES = ErrorCode.values().length;

  /** Only its own thread may count. */
  static final class Tally {
    private final AtomicReferenceArray<@Nullable AtomicLongArray> series =
        new AtomicReferenceArray<>(Port.values().length * VERBS * CODES);

    void add(Port port, Verb verb, ErrorCode code, long nanos) {
      int index = indexOf(port, verb, code);
      AtomicLongArray cells = series.getPlain(index);
      if (cells == null) {
        cells = new AtomicLongArray(SUM + 1);
        series.set(index, cells);
      }
      int bucket = 0;
      while (nanos > BUCKET_NANOS[bucket]) {
        bucket++;
      }
      cells.setOpaque(bucket, cells.getPlain(bucket) + 1);
      double sum = Double.longBitsToDouble(cells.getPlain(SUM)) + Unit.nanosToSeconds(nanos);
      cells.setOpaque(SUM, Double.doubleToRawLongBits(sum));
    }
  }

  private final List<Tally> tallies = new CopyOnWriteArrayList<>();

  Tally newTally() {
    Tally tally = new Tally();
    tallies.add(tally);
    return tally;
  }

  @Override
  public MetricSnapshot collect() {
    HistogramSnapshot.Builder histogram =
        HistogramSnapshot.builder().name(NAME).help("Time from a request's arrival to its reply.");
    for (Port port : Port.values()) {
      for (Verb verb : Verb.values()) {
        for (ErrorCode code : ErrorCode.values()) {
          addSeries(port, verb, code, histogram);
        }
      }
    }
    return histogram.build();
  }

  @Override
  @SuppressWarnings(
      "deprecation") // Without it, a scrape of one other metric would collect this too.
  public String getPrometheusName() {
    return NAME;
  }

  private void addSeries(
      Port port, Verb verb, ErrorCode code, HistogramSnapshot.Builder histogram) {
    long[] counts = null;
    double sum = 0;
    for (Tally tally : tallies) {
      AtomicLongArray cells = tally.series.get(indexOf(port, verb, code));
      if (cells != null) {
        counts = counts == null ? new long[SUM] : counts;
        for (int i = 0; i < SUM; i++) {
          counts[i] += cells.getOpaque(i);
        }
        sum += Double.longBitsToDouble(cells.getOpaque(SUM));
      }
    }
    if (counts != null) {
      String outcome = code == ErrorCode.ERROR_CODE_UNSPECIFIED ? "ok" : PortMetrics.label(code);
      histogram.dataPoint(
          HistogramDataPointSnapshot.builder()
              .labels(
                  Labels.of(
                      "interface",
                      PortMetrics.label(port),
                      "verb",
                      PortMetrics.label(verb),
                      "outcome",
                      outcome))
              .classicHistogramBuckets(ClassicHistogramBuckets.of(BUCKET_SECONDS, counts))
              .sum(sum)
              .build());
    }
  }

  private static int indexOf(Port port, Verb verb, ErrorCode code) {
    return (port.ordinal() * VERBS + verb.ordinal()) * CODES + code.ordinal();
  }
}
