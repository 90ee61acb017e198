package io.viewq.lab.measure;

import static java.util.stream.Collectors.toMap;

import io.viewq.lab.measure.Figures.Waits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The claims that were due in one minute of wall-clock time. Percentiles cannot be added up, so
 * reports keep the histogram, and those of several machines can be merged.
 *
 * @param startMillis since 1970
 * @param histogram of the waits in microseconds: HdrHistogram's compressed form, in Base64
 */
public record Minute(long startMillis, Waits claims, String histogram) {
  static final long MILLIS = 60_000;

  static Minute of(long startMillis, Histogram micros) {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    byte[] bytes = Arrays.copyOf(buffer.array(), length);
    return new Minute(startMillis, Waits.of(micros), Base64.getEncoder().encodeToString(bytes));
  }

  /** Adds up those that have the same start, and puts them in order. */
  public static List<Minute> merge(List<Minute> minutes) {
    return List.copyOf(
        minutes.stream()
            .collect(
                toMap(
                    Minute::startMillis,
                    minute -> minute,
                    (a, b) -> of(a.startMillis, sum(List.of(a, b))),
                    TreeMap::new))
            .values());
  }

  public static Waits overall(List<Minute> minutes) {
    return Waits.of(sum(minutes));
  }

  static Histogram sum(List<Minute> minutes) {
    Histogram sum = Waits.histogram();
    minutes.forEach(minute -> sum.add(minute.micros()));
    return sum;
  }

  private Histogram micros() {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a minute's histogram is damaged", e);
    }
  }
}
