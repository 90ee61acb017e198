package io.viewq.fleet.audit.model;

import static io.viewq.protocol.wire.ErrorCode.TASK_UNAVAILABLE;
import static io.viewq.protocol.wire.TaskState.READY;

import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Reply;
import java.util.List;
import java.util.Optional;

/** Checks that a claim got the tasks that it had to, and none that it must not. */
final class Claiming {
  private final Board board;

  Claiming(Board board) {
    this.board = board;
  }

  void fromQueues(Claim claim, String worker, List<ClaimedTask> given) {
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
      requireExhausted(claim.getQueuesList().subList(0, place));
      firstAvailable(task.queue)
          .filter(first -> first.isSurelyAheadOf(task))
          .ifPresent(Claiming::passedOver);
      give(task, worker, claim.getLeaseMs(), shown);
    }
    if (given.size() < max) {
      requireExhausted(claim.getQueuesList());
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

  private void requireExhausted(List<String> queues) {
    queues.forEach(name -> firstAvailable(board.queue(name)).ifPresent(Claiming::passedOver));
  }

  private Optional<Task> firstAvailable(Queue queue) {
    return queue.settings.getPaused()
        ? Optional.empty()
        : queue.in(READY).stream().filter(task -> board.lockHolder(task) == null).findFirst();
  }

  private static void passedOver(Task task) {
    throw new Objection(Rule.CLAIM_ORDER, "the claim passed over " + task);
  }
}
