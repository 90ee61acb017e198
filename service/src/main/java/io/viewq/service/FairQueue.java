package io.viewq.service;

import io.viewq.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Calls that wait for room, in the {@link Window} or in a pool. Zones take turns, and so do the
 * sessions in each zone; a call needs as many turns as it is work. So a device waits for one round,
 * however much others have queued, and a claim passes a batch of enqueues. {@link Admission} bounds
 * it.
 */
final class FairQueue {
  private record Zone(
      String name, Map<String, SessionQueue> lanes, ArrayDeque<SessionQueue> round) {}

  private final Map<String, Zone> zones = new HashMap<>();
  private final ArrayDeque<Zone> round = new ArrayDeque<>();
  private int sessions;

  boolean isEmpty() {
    return round.isEmpty();
  }

  /** Returns how many sessions have calls here. */
  int sessions() {
    return sessions;
  }

  /** Returns the lane that a request would join, or null if it would be the first there. */
  @Nullable SessionQueue laneOf(Call call) {
    Zone zone = isEmpty() || call.isRead() ? null : zones.get(call.zone());
    return zone == null ? null : zone.lanes().get(sessionOf(call));
  }

  void add(Call call, long nowMillis) {
    Zone zone = zones.get(call.zone());
    if (zone == null) {
      zone = open(call.zone());
    }
    SessionQueue lane = zone.lanes().computeIfAbsent(sessionOf(call), SessionQueue::new);
    if (lane.isEmpty()) {
      sessions++;
      zone.round().add(lane);
    }
    lane.add(call, nowMillis);
  }

  /** Returns the call whose turn it is. That stays so until it is removed. */
  Call next() {
    while (true) {
      Zone zone = round.element();
      Call call = zone.round().element().takeTurn();
      if (call != null) {
        return call;
      }
      zone.round().add(zone.round().remove());
      round.add(round.remove());
    }
  }

  /** Takes out the {@link #next} call. For the times, see {@link SessionQueue#remove}. */
  Call remove(long nowMillis, long resumedMillis) {
    Call call = next();
    Zone zone = round.remove();
    SessionQueue lane = zone.round().remove();
    lane.remove(nowMillis, resumedMillis);
    putBack(zone, lane);
    putBack(zone);
    return call;
  }

  void removeIf(Predicate<Call> matches, Consumer<Call> removed) {
    for (int zonesLeft = round.size(); zonesLeft > 0; zonesLeft--) {
      Zone zone = round.remove();
      for (int lanesLeft = zone.round().size(); lanesLeft > 0; lanesLeft--) {
        SessionQueue lane = zone.round().remove();
        lane.removeIf(matches, removed);
        putBack(zone, lane);
      }
      putBack(zone);
    }
  }

  private Zone open(String name) {
    Zone zone = new Zone(name, new HashMap<>(), new ArrayDeque<>());
    zones.put(name, zone);
    round.add(zone);
    return zone;
  }

  private void putBack(Zone zone, SessionQueue lane) {
    if (lane.isEmpty()) {
      sessions--;
      zone.lanes().remove(lane.session());
    } else {
      zone.round().add(lane);
    }
  }

  private void putBack(Zone zone) {
    if (zone.round().isEmpty()) {
      zones.remove(zone.name());
    } else {
      round.add(zone);
    }
  }

  /** An opening has no session yet, so its worker stands in. */
  private static String sessionOf(Call call) {
    return call.request().kind() == Request.KindCase.OPEN_SESSION
        ? call.request().request().getOpenSession().getWorker()
        : call.session();
  }
}
