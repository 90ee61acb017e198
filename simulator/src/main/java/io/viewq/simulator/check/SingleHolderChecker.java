package io.viewq.simulator.check;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Operation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Promise 8: under default settings a held task, or its lock, goes to nobody else until an
 * operation has ended the hold. Tokens grow, and a completed task is never handed out again.
 */
final class SingleHolderChecker extends Checker {
  private record Lock(String zone, String name) {}

  private final Map<TaskName, ClaimedTask> held = new HashMap<>();
  private final Map<Lock, TaskName> locked = new HashMap<>();
  private final Set<TaskName> completed = new HashSet<>();
  private final Map<String, Long> lastTokens = new HashMap<>();

  SingleHolderChecker(History history) {
    super(history);
  }

  @Override
  void finish() {
    Set<TaskName> uncertain = history.uncertainTasks();
    for (History.Result result : history.resultsByHold()) {
      if (!result.reply().hasFailure() && !result.write().hasExtend()) {
        TaskName.heldIn(result.operation().request()).ifPresent(task -> endHold(task, result));
      }
      for (ClaimedTask claim : result.claimed()) {
        TaskName task = TaskName.of(result.operation(), claim.getId());
        checkClaim(task, claim, result.operation());
        if (!uncertain.contains(task) && !claim.getQueue().equals(Queues.LAPSING)) {
          beginHold(task, claim);
        }
      }
    }
  }

  private void checkClaim(TaskName task, ClaimedTask claim, Operation operation) {
    require(!held.containsKey(task), "a held task was handed out again", task, operation);
    require(!completed.contains(task), "a completed task was handed out again", task, operation);
    require(
        !locked.containsKey(new Lock(task.zone(), claim.getLock())),
        "two held tasks share a lock",
        task,
        operation);
    Long lastToken = lastTokens.put(task.zone(), claim.getToken());
    require(
        lastToken == null || claim.getToken() > lastToken, "a token did not grow", task, operation);
  }

  private void beginHold(TaskName task, ClaimedTask claim) {
    held.put(task, claim);
    if (claim.hasLock()) {
      locked.put(new Lock(task.zone(), claim.getLock()), task);
    }
  }

  private void endHold(TaskName task, History.Result result) {
    Write write = result.write();
    if (write.hasComplete()) {
      require(completed.add(task), "a task was completed twice", task, result.operation());
    }
    ClaimedTask claim = held.remove(task);
    if (claim != null) {
      locked.remove(new Lock(task.zone(), claim.getLock()));
      long token =
          write.hasComplete() ? write.getComplete().getToken() : write.getRequeue().getToken();
      require(
          write.hasRelease() || token == claim.getToken(),
          "a stale token ended a hold",
          task,
          result.operation());
    }
  }
}
