package io.viewq.simulator.check;

import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Observation.Requested;
import io.viewq.simulator.observe.Operation;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Promise 1: an acknowledged operation is applied once and stays applied, and a refused copy is
 * never applied. The queues' counts, whenever they are read, must add up to what was acknowledged.
 */
final class ExactlyOnceChecker extends Checker {
  private record Place(int group, long position) {}

  /** What a zone's writes have added up to. */
  private static final class Totals {
    long created;
    long completed;

    void add(Write write) {
      created += Collections.frequency(areNew(write), true);
      completed += write.hasComplete() ? Math.max(1, write.getComplete().getTasksCount()) : 0;
    }
  }

  private final Map<Integer, Set<Attempt>> unrefusedCopies = new HashMap<>();

  ExactlyOnceChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Requested(var attempt) when !attempt.resolving() ->
          copiesOf(attempt.operation()).add(attempt);
      case Answered answered
          when !answered.isFinal() && answered.code() != ErrorCode.OUTCOME_UNKNOWN ->
          copiesOf(answered.attempt().operation()).remove(answered.attempt());
      default -> {}
    }
  }

  private Set<Attempt> copiesOf(Operation operation) {
    return unrefusedCopies.computeIfAbsent(operation.serial(), _ -> new HashSet<>());
  }

  @Override
  void finish() {
    Map<String, Totals> unknown = new HashMap<>();
    history.unknownWrites().forEach(it -> totalsOf(unknown, it.getZone()).add(it.getWrite()));
    Map<String, Totals> known = new HashMap<>();
    Set<Place> places = new HashSet<>();
    for (History.Result result : history.results()) {
      Operation operation = result.operation();
      String zone = operation.request().getZone();
      if (operation.request().hasWrite()) {
        long position = result.reply().getPosition();
        Place place = new Place(history.groupAt(operation, position), position);
        require(places.add(place), "two writes share a position", operation, place);
        checkWrite(result);
        if (!result.reply().hasFailure()) {
          totalsOf(known, zone).add(result.write());
        }
      } else if (result.reply().hasQueues()) {
        checkCounts(result, totalsOf(known, zone), totalsOf(unknown, zone));
      }
    }
  }

  private static Totals totalsOf(Map<String, Totals> zones, String zone) {
    return zones.computeIfAbsent(zone, _ -> new Totals());
  }

  private void checkWrite(History.Result result) {
    long position = result.reply().getPosition();
    require(
        copiesOf(result.operation()).stream()
            .anyMatch(copy -> history.departureOf(copy).head().position() < position),
        "a refused copy was applied",
        result.operation());
    if (result.reply().hasEnqueued()) {
      List<EnqueuedTask> answers = result.reply().getEnqueued().getTasksList();
      require(
          answers.stream().map(EnqueuedTask::getCreated).toList().equals(areNew(result.write())),
          "an enqueue found its own task, or gave two tasks one id",
          result.operation());
      checkRepeats(result, answers);
    }
  }

  /** A repeat follows its first use at once, and only its payload may differ. */
  private void checkRepeats(History.Result result, List<EnqueuedTask> answers) {
    List<NewTask> given = result.write().getEnqueue().getTasksList();
    for (int i = 0; i < answers.size(); i++) {
      EnqueuedTask answer = answers.get(i);
      // Level 2 does not compare a task that was cancelled at once.
      if (!answer.getCreated() && answer.getState() != TaskState.CANCELLED) {
        require(
            answer.getConflict() != given.get(i).equals(given.get(i - 1)),
            "a repeated id was misjudged",
            result.operation());
      }
    }
  }

  /** Says which of a write's tasks are new. Clients repeat an id only within one request. */
  private static List<Boolean> areNew(Write write) {
    Set<String> ids = new HashSet<>();
    return write.getEnqueue().getTasksList().stream()
        .map(task -> !task.hasId() || ids.add(task.getId()))
        .toList();
  }

  private void checkCounts(History.Result read, Totals known, Totals unknown) {
    long tasks = 0;
    long completed = 0;
    for (QueueInfo queue : read.reply().getQueues().getQueuesList()) {
      if (!queue.getQueue().equals(Queues.OUTCOMES)) {
        tasks += queue.getReady() + queue.getDelayed() + queue.getClaimed() + queue.getOverdue();
        tasks += queue.getDead() + queue.getBlocked() + queue.getCompleted() + queue.getCancelled();
        completed += queue.getCompleted();
      }
    }
    Object[] evidence = {read.operation(), read.reply(), known.created, known.completed};
    require(tasks >= known.created && completed >= known.completed, "a write was lost", evidence);
    require(
        tasks <= known.created + unknown.created
            && completed <= known.completed + unknown.completed,
        "a write was applied twice, or without being acknowledged",
        evidence);
  }
}
