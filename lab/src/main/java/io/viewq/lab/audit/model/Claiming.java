package io.viewq.lab.audit.model;

import static io.viewq.protocol.wire.ErrorCode.TASK_UNAVAILABLE;
import static io.viewq.protocol.wire.TaskState.READY;

import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Reply;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that a claim got the tasks that it had to, and none that it must not. */
final class Claiming {
  private final Board board;

  Claiming(Board board) {
    this.board = board;
  }

  void fromQueues(Claim claim, String worker, List<ClaimedTask> given, Set<String> freedLocks) {
    int max = claim.hasMax() ? claim.getMax() : 1;
    if (given.size() > max) {
      throw new Objection(Rule.RESULT, "the claim got more tasks than it asked for");
    }
    for (ClaimedTask shown : given) {
      Task task = requireAvailable(shown);
      int place = claim.getQueuesList().indexOf(task.queue.name);
      if (place < 0) {
        throw new Objection(Rule.RESULT, "the claim did not name the queue of " + task);
      }
      for (String name : claim.getQueuesList()) {
        firstAvailable(board.queue(name), freedLocks)
            .filter(first -> comesBefore(first, task, claim))
            .ifPresent(Claiming::passedOver);
      }
      lastPlacesOf(task)
          .filter(freedLocks::contains)
          .flatMap(lock -> moreUrgentFor(lock, task))
          .filter(urgent -> urgent.state == READY)
          .findAny()
          .ifPresent(Claiming::passedOver);
      give(task, worker, claim.getLeaseMs(), shown);
    }
    if (given.size() < max) {
      for (String name : claim.getQueuesList()) {
        firstAvailable(board.queue(name), freedLocks).ifPresent(Claiming::passedOver);
      }
    }
  }

  void scanned(ClaimTask claim, Task task, String worker, Reply reply) {
    if (reply.hasFailure()) {
      refused(task, reply.getFailure());
      return;
    }
    List<ClaimedTask> given = reply.getClaims().getTasksList();
    if (given.size() != 1 || !given.getFirst().getId().equals(task.id)) {
      throw new Objection(Rule.RESULT, "expected the scanned task alone");
    }
    give(requireAvailable(given.getFirst()), worker, claim.getLeaseMs(), given.getFirst());
  }

  private void refused(Task task, Failure failure) {
    board.explain(task, state -> state == failure.getState());
    List<String> full = board.locks.fullOf(task);
    List<Task> blockers =
        Task.isHeld(task.state)
            ? List.of(task)
            : full.stream().flatMap(lock -> board.locks.holdersOf(lock).stream()).toList();
    boolean holderFits =
        failure.hasHolder()
            ? blockers.stream().anyMatch(it -> it.holder.equals(failure.getHolder()))
                || (Task.isFinished(task.state) && holdsAnyLockOf(task, failure.getHolder()))
            : !Task.isHeld(task.state)
                && (task.state != READY
                    || task.queue.settings.getPaused()
                    || full.stream().anyMatch(lock -> board.locks.capacityOf(lock) == 0));
    if (failure.getCode() != TASK_UNAVAILABLE
        || failure.getState() != task.state
        || !holderFits
        || !full.containsAll(failure.getLocksList())) {
      throw new Objection(Rule.RESULT, "the task is " + task + ", blocked by " + blockers);
    }
  }

  private boolean holdsAnyLockOf(Task task, String worker) {
    return task.locks.stream()
        .flatMap(lock -> board.locks.holdersOf(lock).stream())
        .anyMatch(it -> it.holder.equals(worker));
  }

  private Task requireAvailable(ClaimedTask shown) {
    Task task = board.shown(shown.getId(), shown.getPayload());
    board.explain(task, state -> state == READY);
    if (task.state != READY || task.queue.settings.getPaused()) {
      throw new Objection(
          Task.isHeld(task.state) ? Rule.SINGLE_HOLDER : Rule.RESULT,
          "%s is not ready, or its queue is paused".formatted(task));
    }
    for (String lock : board.locks.fullOf(task)) {
      List<Task> rivals = List.copyOf(board.locks.holdersOf(lock));
      rivals.forEach(rival -> board.explain(rival, state -> !Task.isHeld(state)));
      if (board.locks.placesOf(lock) <= 0) {
        throw new Objection(
            Rule.LOCK,
            "the lock %s of %s has a capacity of %d, and is held by %s"
                .formatted(lock, task, board.locks.capacityOf(lock), rivals));
      }
    }
    return task;
  }

  private void give(Task task, String worker, long askedLeaseMillis, ClaimedTask shown) {
    long leaseMillis = task.queue.leaseMillis(askedLeaseMillis);
    board.give(task, worker, shown.getToken(), leaseMillis);
    Objection.requireSame(task.asClaim(shown, leaseMillis), shown);
  }

  private static boolean comesBefore(Task one, Task other, Claim claim) {
    List<String> queues = claim.getQueuesList();
    if (one.queue.equals(other.queue)
        || (claim.getOrder() == ClaimOrder.PRIORITY && one.priority != other.priority)) {
      return one.isSurelyAheadOf(other);
    }
    return queues.indexOf(one.queue.name) < queues.indexOf(other.queue.name);
  }

  /** Returns the tasks to which a {@code next} leaves the task's lock once they are ready. */
  private Stream<Task> moreUrgentFor(String lock, Task task) {
    return board.locks.waitingFor(lock).stream()
        .filter(other -> !other.queue.equals(task.queue) && !other.queue.settings.getPaused())
        .filter(other -> other.locks.size() == 1 && other.priority < task.priority);
  }

  private boolean mayHaveYielded(Task task, Set<String> freedLocks) {
    return lastPlacesOf(task)
        .anyMatch(
            lock ->
                (freedLocks.contains(lock)
                        && moreUrgentFor(lock, task).anyMatch(Claiming::mayBeReady))
                    || mayBeKeptFrom(lock, task));
  }

  private boolean mayBeKeptFrom(String lock, Task task) {
    return withSeveralLocks(lock)
        .anyMatch(other -> mayBeReady(other) && other.priority < task.priority);
  }

  private Stream<Task> withSeveralLocks(String lock) {
    return board.locks.waitingFor(lock).stream().filter(task -> task.locks.size() > 1);
  }

  private Stream<String> lastPlacesOf(Task task) {
    return task.locks.stream().filter(lock -> board.locks.placesOf(lock) == 1);
  }

  private static boolean mayBeReady(Task waiting) {
    return waiting.state == READY || waiting.isDue();
  }

  private Optional<Task> firstAvailable(Queue queue, Set<String> freedLocks) {
    return queue.settings.getPaused()
        ? Optional.empty()
        : queue.in(READY).stream()
            .filter(task -> board.locks.fullOf(task).isEmpty() && !mayHaveYielded(task, freedLocks))
            .findFirst();
  }

  private static void passedOver(Task task) {
    throw new Objection(Rule.CLAIM_ORDER, "the claim passed over " + task);
  }
}
