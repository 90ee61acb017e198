package io.viewq.state.tasks;

import io.viewq.protocol.Zones;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The group time by which a lease must have been due for a timer message to requeue its task.
 *
 * @param zoneMillis earlier times, for the zones with these {@linkplain #hashOf hashes}
 */
public record RequeuesDue(long millis, Map<Integer, Long> zoneMillis) {
  /** A prime, so that the zones of one group are spread over all hashes. */
  private static final int HASHES = 65_521;

  public RequeuesDue {
    zoneMillis = Map.copyOf(zoneMillis);
  }

  public static RequeuesDue by(long millis) {
    return new RequeuesDue(millis, Map.of());
  }

  /** Heartbeats and the log have these. Zones with the same hash only wait for each other. */
  public static int hashOf(String zone) {
    return Zones.groupOf(zone, HASHES);
  }

  /** Returns what a message of that version can say in its place. */
  public RequeuesDue in(LogVersion version) {
    return version.isAtLeast(LogVersion.V7)
        ? this
        : by(zoneMillis.values().stream().reduce(millis, Math::min));
  }

  long millisIn(String zone) {
    return zoneMillis.isEmpty() ? millis : zoneMillis.getOrDefault(hashOf(zone), millis);
  }

  public RowWriter write(LogVersion version, RowWriter out) {
    out.unsigned(in(version).millis);
    if (version.isAtLeast(LogVersion.V7)) {
      out.unsigned(zoneMillis.size());
      new TreeMap<>(zoneMillis).forEach((hash, due) -> out.unsigned(hash).unsigned(due));
    }
    return out;
  }

  public static RequeuesDue read(LogVersion version, RowReader in) {
    long millis = version.isAtLeast(LogVersion.V6) ? in.unsigned() : Long.MAX_VALUE;
    Map<Integer, Long> zoneMillis = new HashMap<>();
    for (int left = version.isAtLeast(LogVersion.V7) ? in.unsignedInt() : 0; left > 0; left--) {
      zoneMillis.put(in.unsignedInt(), in.unsigned());
    }
    return new RequeuesDue(millis, zoneMillis);
  }
}
