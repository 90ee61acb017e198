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

  long millisIn(String zone) {
    return zoneMillis.isEmpty() ? millis : zoneMillis.getOrDefault(hashOf(zone), millis);
  }

  public RowWriter write(RowWriter out) {
    out.unsigned(millis).unsigned(zoneMillis.size());
    new TreeMap<>(zoneMillis).forEach((hash, due) -> out.unsigned(hash).unsigned(due));
    return out;
  }

  public static RequeuesDue read(RowReader in) {
    long millis = in.unsigned();
    Map<Integer, Long> zoneMillis = new HashMap<>();
    for (int left = in.unsignedInt(); left > 0; left--) {
      zoneMillis.put(in.unsignedInt(), in.unsigned());
    }
    return new RequeuesDue(millis, zoneMillis);
  }
}
