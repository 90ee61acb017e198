package io.viewq.service;

import io.viewq.state.tasks.RequeuesDue;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * How long ago a lease of one group must have ended for its task to be requeued.
 *
 * @param zoneMillis longer times, for the zones with these {@linkplain RequeuesDue#hashOf hashes}
 */
public record Lag(long millis, Map<Integer, Long> zoneMillis) {
  public static final Lag NONE = new Lag(0, Map.of());

  /** Every timer message names them. If more zones have waiting holders, all wait. */
  private static final int MOST_ZONES = 64;

  public Lag {
    long floorMillis = millis;
    Map<Integer, Long> longer = new HashMap<>(zoneMillis);
    longer.values().removeIf(it -> it <= floorMillis);
    if (longer.size() > MOST_ZONES) {
      millis = Collections.max(longer.values());
      longer.clear();
    }
    zoneMillis = Map.copyOf(longer);
  }

  /** Returns the longer of the two for each zone. */
  public Lag and(Lag other) {
    Map<Integer, Long> both = new HashMap<>(zoneMillis);
    other.zoneMillis.forEach((hash, lag) -> both.merge(hash, lag, Math::max));
    return new Lag(Math.max(millis, other.millis), both);
  }

  public RequeuesDue before(long groupMillis) {
    Map<Integer, Long> due = new HashMap<>(zoneMillis);
    due.replaceAll((_, lag) -> Math.max(0, groupMillis - lag));
    return new RequeuesDue(Math.max(0, groupMillis - millis), due);
  }
}
