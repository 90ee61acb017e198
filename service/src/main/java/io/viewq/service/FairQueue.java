package io.viewq.service;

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
 *
 * <p>A zone's {@linkplain Call#isAnonymous anonymous} calls have a lane each, and take their turns
 * as a zone of their own. So none waits behind another, and a flood of them holds up no session.
 */
final class FairQueue {
  private record Zone(Key key, Map<Object, SessionQueue> lanes, ArrayDeque<SessionQueue> round) {}

  private record Key(String zone, boolean isAnonymous) {
    static Key of(Call call) {
      return new Key(call.zone(), call.isAnonymous());
    }
  }

  private final Map<Key, Zone> zones = new ShrinkingMap<>();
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
    Zone zone = isEmpty() || call.isRead() ? null : zones.get(Key.of(call));
    return zone == null ? null : zone.lanes().get(call.lane());
  }

  /** Whether the call is anonymous, and others of its zone are here that may have its sender. */
  boolean hasOthersLike(Call call) {
    return !isEmpty() && !call.isRead() && call.isAnonymous() && zones.containsKey(Key.of(call));
  }

  void add(Call call, long nowMillis) {
    Key key = Key.of(call);
    Zone zone = zones.get(key);
    if (zone == null) {
      zone = open(key);
    }
    SessionQueue lane = zone.lanes().computeIfAbsent(call.lane(), SessionQueue::new);
    if (lane.isEmpty()) {
      sessions += key.isAnonymous() ? 0 : 1;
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

  private Zone open(Key key) {
    Zone zone = new Zone(key, new HashMap<>(), new ArrayDeque<>());
    zones.put(key, zone);
    round.add(zone);
    return zone;
  }

  private void putBack(Zone zone, SessionQueue lane) {
    if (lane.isEmpty()) {
      sessions -= zone.key().isAnonymous() ? 0 : 1;
      zone.lanes().remove(lane.lane());
    } else {
      zone.round().add(lane);
    }
  }

  private void putBack(Zone zone) {
    if (zone.round().isEmpty()) {
      zones.remove(zone.key());
    } else {
      round.add(zone);
    }
  }
}
