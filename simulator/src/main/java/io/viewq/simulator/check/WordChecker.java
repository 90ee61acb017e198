package io.viewq.simulator.check;

import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Acknowledged;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Logged;
import io.viewq.simulator.observe.Observation.Promised;
import io.viewq.simulator.observe.Observation.Recovered;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.StateSynced;
import io.viewq.simulator.observe.Observation.StatusChanged;
import io.viewq.simulator.observe.Observation.Synced;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Promise 6, one replica at a time: it vouches only for what is on its disk, and keeps its word. A
 * lapse loses data only if a power cut or a rival comes at that instant, so it is judged at once.
 */
final class WordChecker extends Checker {
  private record Speaker(ReplicaId replica, Incarnation incarnation) {}

  private final Map<ReplicaId, NavigableMap<Long, Logged>> unsynced = new HashMap<>();
  private final Map<ReplicaId, StateSynced> onDisk = new HashMap<>();
  private final Map<Speaker, Epoch> promises = new HashMap<>();
  private final Map<Speaker, Acknowledged> lastAcks = new HashMap<>();

  WordChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Started started -> {
        unsynced.remove(started.replica());
        onDisk.remove(started.replica());
      }

      case Installing(var replica, _) -> unsynced.remove(replica);
      case Logged entry -> unsyncedAt(entry.replica()).put(entry.index(), entry);
      case Synced(var entry) -> unsyncedAt(entry.replica()).remove(entry.index(), entry);
      case StateSynced state -> onDisk.put(state.replica(), state);
      case Recovered recovered -> check(recovered);
      case Acknowledged ack -> check(ack);
      case Promised promise -> check(promise);
      case StatusChanged(var replica, var status) when status.ready() ->
          require(
              stateOf(replica).admitted().equals(history.incarnationOf(replica)),
              "a replica is ready before its admission is on disk",
              replica);
      default -> {}
    }
  }

  private void check(Acknowledged ack) {
    require(
        unsyncedAt(ack.replica()).floorKey(ack.index()) == null,
        "an entry was acknowledged before it was synced",
        ack);
    checkNotBroken(ack.replica(), ack.epoch());
    lastAcks.put(speaker(ack.replica()), ack);
  }

  /** Only a newer epoch may take acknowledged entries away, and only a new incarnation forget. */
  private void check(Recovered recovered) {
    ReplicaId replica = recovered.replica();
    Acknowledged ack = lastAcks.get(speaker(replica));
    require(
        ack == null
            || ack.index() <= Math.max(recovered.lastIndex(), history.reachedBy(replica).index())
            || stateOf(replica).promised().isAfter(ack.epoch()),
        "an incarnation came back without what it had acknowledged",
        recovered);
  }

  private void check(Promised promise) {
    require(
        !promise.epoch().isAfter(stateOf(promise.replica()).promised()),
        "a promise was sent before it was synced",
        promise);
    checkNotBroken(promise.replica(), promise.epoch());
    promises.put(speaker(promise.replica()), promise.epoch());
  }

  private void checkNotBroken(ReplicaId replica, Epoch served) {
    Epoch promised = promises.getOrDefault(speaker(replica), Epoch.NONE);
    require(
        !promised.isAfter(served),
        "a replica served an older epoch than it had promised",
        replica,
        served,
        promised);
  }

  private Speaker speaker(ReplicaId replica) {
    return new Speaker(replica, history.incarnationOf(replica));
  }

  private StateSynced stateOf(ReplicaId replica) {
    return onDisk.getOrDefault(replica, new StateSynced(replica, Epoch.NONE, Incarnation.NONE));
  }

  private NavigableMap<Long, Logged> unsyncedAt(ReplicaId replica) {
    return unsynced.computeIfAbsent(replica, _ -> new TreeMap<>());
  }
}
