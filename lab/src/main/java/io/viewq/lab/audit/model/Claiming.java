package io.viewq.lab.audit.model;

import static io.viewq.protocol.wire.ErrorCode.TASK_UNAVAILABLE;
import static io.viewq.protocol.wire.TaskState.READY;

import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import java.util.Objects;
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
      if (task.lock != null && freedLocks.contains(task.lock)) {
        moreUrgentForLockOf(task, READY).findAny().ifPresent(Claiming::passedOver);
      }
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
    Task blocker = Task.isHeld(task.state) ? task : board.lockHolder(task);
    boolean holderFits =
        failure.hasHolder()
            ? blocker != null && blocker.holder.equals(failure.getHolder())
            : !Task.isHeld(task.state) && (task.state != READY || task.queue.settings.getPaused());
    if (failure.getCode() != TASK_UNAVAILABLE || failure.getState() != task.state || !holderFits) {
      throw new Objection(Rule.RESULT, "the task is " + task + ", blocked by " + blocker);
    }
  }

  private Task requireAvailable(ClaimedTask shown) {
    Task task = board.shown(shown.getId(), shown.getPayload());
    board.explain(task, state -> state == READY);
    if (task.state != READY || task.queue.settings.getPaused()) {
      throw new Objection(
          Task.isHeld(task.state) ? Rule.SINGLE_HOLDER : Rule.RESULT,
          "%s is not ready, or its queue is paused".formatted(task));
    }
    Task rival = board.lockHolder(task);
    if (rival != null) {
      board.explain(rival, state -> !Task.isHeld(state));
      if (Task.isHeld(rival.state)) {
        throw new Objection(Rule.LOCK, "the lock of " + task + " is held by " + rival);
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
  private Stream<Task> moreUrgentForLockOf(Task task, TaskState state) {
    return board.queues().stream()
        .filter(queue -> !queue.equals(task.queue) && !queue.settings.getPaused())
        .flatMap(queue -> queue.in(state).stream())
        .filter(other -> Objects.equals(other.lock, task.lock) && other.priority < task.priority);
  }

  private boolean mayHaveYielded(Task task, Set<String> freedLocks) {
    return task.lock != null
        && freedLocks.contains(task.lock)
        && (moreUrgentForLockOf(task, READY).findAny().isPresent()
            || moreUrgentForLockOf(task, TaskState.DELAYED).anyMatch(Task::isDue));
  }

  private Optional<Task> firstAvailable(Queue queue, Set<String> freedLocks) {
    return queue.settings.getPaused()
        ? Optional.empty()
        : queue.in(READY).stream()
            .filter(task -> board.lockHolder(task) == null && !mayHaveYielded(task, freedLocks))
            .findFirst();
  }

  private static void passedOver(Task task) {
    throw new Objection(Rule.CLAIM_ORDER, "the claim passed over " + task);
  }
}
