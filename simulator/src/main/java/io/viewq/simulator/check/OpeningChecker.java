package io.viewq.simulator.check;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Observation.Arrived;
import io.viewq.simulator.observe.Observation.Requested;
import io.viewq.simulator.observe.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Only a newer opening ends a session. One that names a generation is as old as the moment at which
 * its client chose that, wherever it is held up. A bare one is as old as its arrival at a node.
 */
final class OpeningChecker extends Checker {
  /** Bare openings that arrive so close together have no order. */
  private static final long RACE_MILLIS = 250 + GroupTimeChecker.ROUNDING_MILLIS;

  private record Worker(String zone, String name) {
    static Worker of(Request request) {
      String name =
          request.hasGetWorker()
              ? request.getGetWorker().getWorker()
              : request.getOpenSession().getWorker();
      return new Worker(request.getZone(), name);
    }
  }

  /** It may end the sessions of other keys whose openings began up to that time. */
  private record Rival(String key, long realMillis) {}

  private final Map<Worker, List<Rival>> rivals = new HashMap<>();
  private final Map<String, Operation> openingOfSession = new HashMap<>();
  private final Map<Worker, Long> newestGeneration = new HashMap<>();
  private final Map<Integer, Long> newestAtDeparture = new HashMap<>();

  OpeningChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Requested(var attempt) when isAboutWorker(attempt.request()) ->
          newestAtDeparture.put(attempt.serial(), newestOf(attempt));
      case Arrived(var attempt) when attempt.request().hasOpenSession() -> noteRival(attempt);
      case Answered(var attempt, var reply) when reply.hasSessionOpened() -> opened(attempt, reply);
      case Answered(var attempt, var reply) when reply.hasWorker() ->
          checkCurrent(attempt, reply.getWorker().getGeneration());
      case Answered(var attempt, var reply) when reply.getFailure().hasGeneration() ->
          checkCurrent(attempt, reply.getFailure().getGeneration());
      case Answered answered when answered.code() == ErrorCode.SESSION_SUPERSEDED ->
          checkSuperseded(answered.attempt().operation());
      default -> {}
    }
  }

  private static boolean isAboutWorker(Request request) {
    return request.hasOpenSession() || request.hasGetWorker();
  }

  private void noteRival(Attempt attempt) {
    OpenSession opening = attempt.request().getOpenSession();
    long realMillis =
        opening.hasReplaces()
            ? history.fateOf(attempt.operation()).began.realMillis()
            : history.nowMillis() + RACE_MILLIS;
    rivals
        .computeIfAbsent(Worker.of(attempt.request()), _ -> new ArrayList<>())
        .add(new Rival(opening.getKey(), realMillis));
  }

  private void opened(Attempt attempt, Reply reply) {
    String session = reply.getSessionOpened().getSession();
    OpenSession opening = attempt.request().getOpenSession();
    openingOfSession.putIfAbsent(session, attempt.operation());
    require(
        reply.getReplayed()
            || !opening.hasReplaces()
            || opening.getReplaces() >= newestAtDeparture.getOrDefault(attempt.serial(), 0L),
        "an opening replaced a newer session than it named",
        attempt,
        session);
    long generation = Long.parseLong(session.substring(session.lastIndexOf('-') + 1));
    newestGeneration.merge(Worker.of(attempt.request()), generation, Math::max);
  }

  /** No run is long enough for a session to expire. */
  private void checkCurrent(Attempt attempt, long generation) {
    require(
        generation >= newestAtDeparture.getOrDefault(attempt.serial(), 0L),
        "an answer has an outdated generation",
        attempt,
        generation);
  }

  private void checkSuperseded(Operation write) {
    Operation opening = openingOfSession.get(write.request().getWrite().getSession());
    if (opening == null) {
      return;
    }
    String key = opening.request().getOpenSession().getKey();
    long beganMillis = history.fateOf(opening).began.realMillis();
    require(
        rivals.getOrDefault(Worker.of(opening.request()), List.of()).stream()
            .anyMatch(rival -> !rival.key.equals(key) && rival.realMillis >= beganMillis),
        "an older opening ended a session",
        write,
        opening);
  }

  private long newestOf(Attempt attempt) {
    return newestGeneration.getOrDefault(Worker.of(attempt.request()), 0L);
  }
}
