package io.viewq.simulator.check;

import io.viewq.protocol.wire.Request;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Arrived;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Logged;
import io.viewq.simulator.observe.ReplicaId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A write is applied only if one of its copies got its place in the order within 4 seconds of its
 * arrival and its wait, by true time. A large one gets 10 ms more for each KB.
 */
final class LateCopyChecker extends Checker {
  private static final long PATIENCE_MILLIS = 4_000;
  private static final int BYTES_PER_MILLI = 100;

  private record Slot(ReplicaId replica, long index) {}

  private record Entry(int group, long index, int hash) {}

  private record Place(int group, long index) {}

  private final Map<Integer, List<Long>> arrivalsOfOperation = new HashMap<>();

  /** Several epochs may have put entries at one index, so the deliverer's log says which counts. */
  private final Map<Slot, Entry> logs = new HashMap<>();

  private final Map<Entry, Long> firstLoggedMillis = new HashMap<>();
  private final Map<Place, Long> placedMillis = new HashMap<>();

  LateCopyChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Arrived(var attempt) when attempt.request().hasWrite() ->
          arrivalsOfOperation
              .computeIfAbsent(attempt.operation().serial(), _ -> new ArrayList<>())
              .add(history.nowMillis());
      case Logged(var replica, long index, int hash) -> {
        Entry entry = new Entry(replica.group(), index, hash);
        logs.put(new Slot(replica, index), entry);
        firstLoggedMillis.putIfAbsent(entry, history.nowMillis());
      }
      case Delivered(var replica, _, _, var after) when history.isNews(replica, after) -> {
        Entry entry = logs.get(new Slot(replica, after.index()));
        placedMillis.put(
            new Place(replica.group(), after.index()),
            firstLoggedMillis.getOrDefault(entry, history.nowMillis()));
      }
      default -> {}
    }
  }

  @Override
  void finish() {
    history.results().stream()
        .filter(result -> result.operation().request().hasWrite())
        .forEach(this::check);
  }

  private void check(History.Result result) {
    long position = history.fateOf(result.operation()).firstPosition();
    int group = history.groupAt(result.operation(), position);
    History.Step step = history.stepAt(group, position);
    long atMillis =
        placedMillis.getOrDefault(new Place(group, step.after().index()), step.realMillis());
    long ageMillis =
        arrivalsOfOperation.getOrDefault(result.operation().serial(), List.of()).stream()
            .mapToLong(arrivedMillis -> atMillis - arrivedMillis)
            .filter(age -> age >= 0)
            .min()
            .orElse(Long.MAX_VALUE);
    Request request = result.operation().request();
    require(
        ageMillis
            <= PATIENCE_MILLIS
                + request.getWrite().getWaitMs()
                + request.getSerializedSize() / BYTES_PER_MILLI,
        "a write got its place long after it had arrived",
        result.operation(),
        "its youngest copy was %d ms old".formatted(ageMillis));
  }
}
