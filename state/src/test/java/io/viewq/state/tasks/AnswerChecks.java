package io.viewq.state.tasks;

import static io.viewq.state.tasks.BoardAudit.expect;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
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
import java.util.stream.Stream;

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
  private Map<String, Task> earlierTasks = Map.of();

  private final Map<Name, Integer> holders = new HashMap<>();

  /** By the replies. */
  private final Map<String, Integer> capacities = new HashMap<>();

  /** For each bulk release, how many tasks were overdue as it began. */
  private final Map<MessageLite.Builder, Long> overdueAtStart = new HashMap<>();

  // These are about the present command.
  private final Set<String> unknownIds = new HashSet<>();
  private String comingQueue;
  private boolean hadRecall;
  private final Set<String> freedLocks = new HashSet<>();

  /** Recalled tasks' dependants may reply, or go on, after the claim that met them. */
  private final Set<String> replies = new HashSet<>();

  AnswerChecks(TestBoard board) {
    this.board = board;
  }

  void before(MessageLite.Builder command) {
    unknownIds.clear();
    freedLocks.clear();
    replies.clear();
    hadRecall = tables().bulk().hasRecallIn(board.zone);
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
      freedLocks.addAll(LockFields.of(event));
    } else if (kind == Event.Kind.ENQUEUED
        || (kind == Event.Kind.UNBLOCKED
            && hadRecall
            && tasks.containsKey(id)
            && tasks.get(id).survivesCancelled)) {
      replies.add(id);
    }
  }

  /** Takes the unfinished tasks, once all events up to now have been followed. */
  void checkTasks(Map<String, Task> present) {
    earlierTasks = tasks;
    tasks = present;
    holders.clear();
    tasks.values().stream()
        .filter(Task::isHeld)
        .forEach(task -> task.allLocks().forEach(lock -> holders.merge(lock, 1, Integer::sum)));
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
      case Claim.Builder claim ->
          checkNoneIsLeft(
              claim, reply.getClaims(), reply.getClaims().getTasksCount() > 0 && isBudgetTight());
      case Configure.Builder it when it.hasLock() -> capacities.put(it.getLock(), it.getCapacity());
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
        Claims next = reply.getCompleted().getNext();
        boolean mayBeLeftEmpty = board.version.isAtLeast(LogVersion.V9) && isBudgetTight();
        if (next.getTasksCount() > 0 || !mayBeLeftEmpty) {
          checkNoneIsLeft(complete.getNext().toBuilder(), next, isBudgetTight());
        }
      }
      default -> {}
    }
    Claims granted = reply.hasCompleted() ? reply.getCompleted().getNext() : reply.getClaims();
    for (ClaimedTask claim : granted.getTasksList()) {
      for (String lock : LockFields.of(claim)) {
        expect(placesOf(Name.of(lock)) >= 0, "a claim has passed the capacity of", lock);
      }
    }
  }

  private void checkNoneIsLeft(Claim.Builder claim, Claims granted, boolean mayEndShort) {
    if (granted.getTasksCount() == claim.getMax() || (mayEndShort && isAnyLockShared())) {
      return;
    }
    for (Task task : tasks.values()) {
      if (claim.getQueuesList().contains(task.queue.text())
          && isReadyAndUnpaused(task)
          && task.allLocks().stream().allMatch(lock -> placesOf(lock) > 0)
          && !replies.contains(task.id())) {
        expect(
            task.allLocks().stream().anyMatch(lock -> mayYield(lock, task)),
            "a claim has passed over",
            task.id());
      }
    }
  }

  /** Not from the lock's row, which could be wrong in the same way as the claim. */
  private int placesOf(Name lock) {
    return capacities.getOrDefault(lock.text(), 1) - holders.getOrDefault(lock, 0);
  }

  /** {@link ReferenceLocks} says for which tasks a lock must be kept. */
  private boolean mayYield(Name lock, Task task) {
    return placesOf(lock) == 1
        && (isWantedMoreUrgently(lock.text(), task.priority)
            || Stream.concat(tasks.values().stream(), earlierTasks.values().stream())
                .anyMatch(
                    it ->
                        it.hasSeveralLocks()
                            && it.allLocks().contains(lock)
                            && it.priority < task.priority));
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
      expect(
          isAnyLockShared() || !isWantedMoreUrgently(claim.getLock(), claim.getPriority()),
          "`next` has not yielded",
          claim);
    }
  }

  private boolean isAnyLockShared() {
    return !capacities.isEmpty()
        || Stream.concat(tasks.values().stream(), earlierTasks.values().stream())
            .anyMatch(Task::hasSeveralLocks);
  }

  /** A running recall allows each claim only a few steps. */
  private boolean isBudgetTight() {
    return !board.limits.equals(EntryLimits.DEFAULT) || hadRecall;
  }

  private boolean isWantedMoreUrgently(String lock, long priority) {
    return freedLocks.contains(lock)
        && tasks.values().stream()
            .anyMatch(
                it ->
                    it.allLocks().contains(Name.of(lock))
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
