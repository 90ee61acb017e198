package io.viewq.state.tasks;

import static io.viewq.state.tasks.BoardAudit.expect;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.rows.Name;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Holds a board's answers, its events and its tasks to each other. Replicas could agree in error.
 */
final class AnswerChecks {
  private final TestBoard board;

  /** By the feed. */
  private final Set<String> unfinished = new HashSet<>();

  /** Those that read as cancelled, and whose recall has yet to reach them. */
  private final Set<String> recalled = new HashSet<>();

  private Map<String, Task> tasks = Map.of();

  /** For each bulk release, how many tasks were overdue as it began. */
  private final Map<MessageLite.Builder, Long> overdueAtStart = new HashMap<>();

  // These are about the present command.
  private final Set<String> unknownIds = new HashSet<>();
  private String comingQueue;
  private final Set<String> freedLocks = new HashSet<>();

  /** Those of recalled tasks' dependants may come after the claim that met them. */
  private final Set<String> replies = new HashSet<>();

  AnswerChecks(TestBoard board) {
    this.board = board;
  }

  void before(MessageLite.Builder command) {
    unknownIds.clear();
    freedLocks.clear();
    replies.clear();
    switch (command) {
      case ClaimTask.Builder claim ->
          comingQueue = board.board.comingQueueOf(board.zone, claim.getTask());
      case Release.Builder release when isMended() && release.getState() == TaskState.OVERDUE ->
          overdueAtStart.put(command, countOverdue(release.getWhere()));
      case Enqueue.Builder enqueue ->
          enqueue.getTasksList().stream()
              .filter(NewTask::hasId)
              .map(NewTask::getId)
              .distinct()
              .filter(id -> board.lookUp(id).hasFailure())
              .forEach(unknownIds::add);
      default -> {}
    }
  }

  void follow(Event event) {
    String id = event.getTask();
    Event.Kind kind = event.getKind();
    expect(unfinished.add(id) == (kind == Event.Kind.ENQUEUED), "an event is out of turn", event);
    expect(kind != Event.Kind.CLAIMED || !recalled.contains(id), "claimed though recalled", id);
    if (kind == Event.Kind.COMPLETED || kind == Event.Kind.CANCELLED) {
      unfinished.remove(id);
      recalled.remove(id);
    }
    if (kind == Event.Kind.COMPLETED) {
      freedLocks.add(event.getLock());
    } else if (kind == Event.Kind.ENQUEUED) {
      replies.add(id);
    }
  }

  /** Takes the unfinished tasks, once all events up to now have been followed. */
  void checkTasks(Map<String, Task> present) {
    tasks = present;
    expect(tasks.keySet().equals(unfinished), "the feed tells of other tasks", unfinished);
    tasks.forEach(
        (id, task) -> {
          if (stateOf(task) == TaskState.CANCELLED) {
            recalled.add(id);
          } else {
            expect(!recalled.contains(id), "a recalled task is back", id);
          }
        });
  }

  /** Must follow {@link #checkTasks}. */
  void check(MessageLite.Builder command, Reply reply) {
    if (reply.hasFailure()) {
      return;
    }

    switch (command) {
      case Claim.Builder claim -> checkNoneIsLeft(claim, reply.getClaims());
      case ClaimTask.Builder _ ->
          expect(
              reply.getClaims().getTasks(0).getQueue().equals(comingQueue),
              "rights were checked for another queue",
              reply);
      case Release.Builder _ when overdueAtStart.containsKey(command) ->
          expect(
              reply.getReleased() <= overdueAtStart.remove(command),
              "too many were released",
              reply);
      case Enqueue.Builder enqueue when isMended() -> checkCreated(enqueue, reply.getEnqueued());
      case Complete.Builder complete when isMended() && complete.hasNext() -> {
        checkYield(reply.getCompleted().getNext());
        checkNoneIsLeft(complete.getNext().toBuilder(), reply.getCompleted().getNext());
      }
      default -> {}
    }
  }

  private void checkNoneIsLeft(Claim.Builder claim, Claims granted) {
    if (granted.getTasksCount() == claim.getMax()) {
      return;
    }
    for (Task task : tasks.values()) {
      if (claim.getQueuesList().contains(task.queue.text())
          && isReadyAndUnpaused(task)
          && !mustYield(Name.textOf(task.lock), task.priority)
          && !replies.contains(task.id())) {
        expect(
            task.lock != null && tables().locks().named(task.zone, task.lock).heldTask() != null,
            "a claim has passed over",
            task.id());
      }
    }
  }

  private void checkCreated(Enqueue.Builder enqueue, Enqueued result) {
    for (int i = 0; i < enqueue.getTasksCount(); i++) {
      if (unknownIds.remove(enqueue.getTasks(i).getId())) {
        expect(result.getTasks(i).getCreated(), "a new id was taken", result.getTasks(i));
      }
    }
  }

  /** A completion's {@code next} leaves a freed lock to a more urgent task in any queue. */
  private void checkYield(Claims next) {
    for (ClaimedTask claim : next.getTasksList()) {
      expect(!mustYield(claim.getLock(), claim.getPriority()), "`next` has not yielded", claim);
    }
  }

  private boolean mustYield(String lock, long priority) {
    return freedLocks.contains(lock)
        && tasks.values().stream()
            .anyMatch(
                it ->
                    lock.equals(Name.textOf(it.lock))
                        && it.priority < priority
                        && isReadyAndUnpaused(it));
  }

  private long countOverdue(Where where) {
    return tasks.values().stream()
        .filter(task -> stateOf(task) == TaskState.OVERDUE)
        .filter(task -> !where.hasTag() || where.getTag().equals(Name.textOf(task.tag)))
        .filter(task -> !where.hasQueue() || where.getQueue().equals(task.queue.text()))
        .count();
  }

  /** Older entries must repeat the mistakes of the releases that logged them. */
  private boolean isMended() {
    return board.version.isAtLeast(LogVersion.V7);
  }

  private boolean isReadyAndUnpaused(Task task) {
    return stateOf(task) == TaskState.READY
        && !tables().queues().peek(task.queueKey()).settings.getPaused();
  }

  private TaskState stateOf(Task task) {
    return BoardAudit.stateOf(tables(), task);
  }

  private Tables tables() {
    return board.board.tables();
  }
}
