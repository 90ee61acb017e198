package io.viewq.service;

import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.Name;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts each zone's recent writes, as this replica applies them. It goes by group time, so entries
 * that are applied late make no zone look busy. It is no part of the replicated state.
 */
final class ZoneLoads {
  /** A load is that of the present window and the one before. */
  private static final long WINDOW_MILLIS = 10_000;

  /** A busy zone is among the first to be written to in any window. */
  private static final int MAX_ZONES = 256;

  private Map<Name, long[]> counts = new HashMap<>();
  private Map<Name, long[]> earlierCounts = Map.of();
  private long window = Long.MIN_VALUE;
  private long firstMillis = Long.MAX_VALUE;

  void count(Name zone, long groupMillis) {
    advanceTo(groupMillis);
    long[] count = counts.get(zone);
    if (count != null) {
      count[0]++;
    } else if (counts.size() < MAX_ZONES) {
      counts.put(zone, new long[] {1});
    }
  }

  /** Returns a search's reply with the load of each queue's zone. */
  Reply addedTo(Reply reply, long groupMillis) {
    if (reply.getFound().getQueuesCount() == 0) {
      return reply;
    }
    advanceTo(groupMillis);
    Found.Builder found = reply.getFound().toBuilder().clearQueues();
    for (QueueInfo queue : reply.getFound().getQueuesList()) {
      found.addQueues(
          queue.toBuilder().setZoneWritesPerSecond(loadOf(Name.of(queue.getZone()), groupMillis)));
    }
    return reply.toBuilder().setFound(found).build();
  }

  /** Rounds up, so that only an idle zone has none. */
  private long loadOf(Name zone, long groupMillis) {
    long[] none = {0};
    long writes = counts.getOrDefault(zone, none)[0] + earlierCounts.getOrDefault(zone, none)[0];
    long millis = groupMillis - Math.max(firstMillis, (window - 1) * WINDOW_MILLIS);
    return Math.ceilDiv(writes * 1_000, Math.max(1_000, millis));
  }

  private void advanceTo(long groupMillis) {
    long next = groupMillis / WINDOW_MILLIS;
    if (next > window) {
      earlierCounts = next - 1 == window ? counts : Map.of();
      counts = new HashMap<>();
      window = next;
      firstMillis = Math.min(firstMillis, groupMillis);
    }
  }
}
