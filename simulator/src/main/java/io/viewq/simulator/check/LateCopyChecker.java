package io.viewq.simulator.check;

import io.viewq.group.Epoch;
import io.viewq.group.View;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Observation.Arrived;
import io.viewq.simulator.observe.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A copy that was held up does not undo what its client has done since. A write is not applied
 * behind one that began after its patience had run out, and only a newer opening ends a session.
 */
final class LateCopyChecker extends Checker {
  /** For how long after its arrival and its wait a copy may be ordered, with time to spare. */
  private static final long PATIENCE_MILLIS = 4_500;

  /** Openings that arrive so close together have no order. */
  private static final long RACE_MILLIS = 250 + GroupTimeChecker.ROUNDING_MILLIS;

  private record Arrival(Operation operation, long realMillis, Epoch epoch) {}

  private record Worker(String zone, String name) {
    static Worker of(Request opening) {
      return new Worker(opening.getZone(), opening.getOpenSession().getWorker());
    }
  }

  private final Map<Integer, List<Arrival>> writes = new HashMap<>();
  private final Map<Worker, List<Arrival>> openings = new HashMap<>();
  private final Map<String, Operation> openingOfSession = new HashMap<>();

  LateCopyChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Arrived(var attempt) when !attempt.resolving() -> note(attempt.operation());
      case Answered(var attempt, var reply) when reply.hasSessionOpened() ->
          openingOfSession.put(reply.getSessionOpened().getSession(), attempt.operation());
      case Answered answered when answered.code() == ErrorCode.SESSION_SUPERSEDED ->
          checkSuperseded(answered.attempt().operation());
      default -> {}
    }
  }

  private void note(Operation operation) {
    Request request = operation.request();
    Epoch epoch = epochAt(operation.group(), history.head(operation.group()).position());
    Arrival arrival = new Arrival(operation, history.nowMillis(), epoch);
    if (request.hasOpenSession()) {
      openings.computeIfAbsent(Worker.of(request), _ -> new ArrayList<>()).add(arrival);
    } else if (request.hasWrite()) {
      writes.computeIfAbsent(operation.serial(), _ -> new ArrayList<>()).add(arrival);
    }
  }

  private void checkSuperseded(Operation write) {
    Operation opening = openingOfSession.get(write.request().getWrite().getSession());
    if (opening == null) {
      return;
    }
    long sinceMillis = history.fateOf(opening).began.realMillis() - RACE_MILLIS;
    require(
        openings.getOrDefault(Worker.of(opening.request()), List.of()).stream()
            .anyMatch(it -> !it.operation.equals(opening) && it.realMillis >= sinceMillis),
        "an older opening ended a session",
        write,
        opening);
  }

  @Override
  void finish() {
    Map<Integer, Long> lastBeganMillis = new HashMap<>();
    for (History.Result result : history.results()) {
      Operation operation = result.operation();
      if (operation.request().hasWrite()) {
        long beganMillis = history.fateOf(operation).began.realMillis();
        check(result, lastBeganMillis.merge(operation.group(), beganMillis, Math::max));
      }
    }
  }

  /** A flush may lose group time, and a copy from before it then lasts that much longer. */
  private void check(History.Result result, long overtakenMillis) {
    int group = result.operation().group();
    long position = result.reply().getPosition();
    long appliedMillis = history.stepAt(group, position).realMillis();
    Epoch epoch = epochAt(group, position);
    long earliestMillis = overtakenMillis - result.write().getWaitMs() - PATIENCE_MILLIS;
    require(
        writes.getOrDefault(result.operation().serial(), List.of()).stream()
            .filter(copy -> copy.realMillis <= appliedMillis)
            .anyMatch(copy -> copy.realMillis >= earliestMillis || !copy.epoch.equals(epoch)),
        "a write was applied long after it had been given up",
        result.operation());
  }

  private Epoch epochAt(int group, long position) {
    return history.stepAt(group, position).after().view().map(View::epoch).orElse(Epoch.NONE);
  }
}
