package io.viewq.simulator.check;

import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Operation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Promise 8: under default settings a held task, or its lock, goes to nobody else until an
 * operation has ended the hold. No claim passes a lock's capacity. Tokens grow, and a completed
 * task is never handed out again.
 */
final class SingleHolderChecker extends Checker {
  private record Lock(String zone, String name) {}

  private final Map<TaskName, ClaimedTask> held = new HashMap<>();
  private final Map<Lock, Integer> holders = new HashMap<>();
  private final Map<Lock, Integer> capacities = new HashMap<>();

  /** The highest that a write of unknown outcome may have set, at any time. */
  private final Map<Lock, Integer> possibleCapacities = new HashMap<>();

  private final Set<TaskName> completed = new HashSet<>();
  private final Map<String, Long> lastTokens = new HashMap<>();

  SingleHolderChecker(History history) {
    super(history);
  }

  @Override
  void finish() {
    Set<TaskName> uncertain = history.uncertainTasks();
    for (Request request : history.unknownWrites()) {
      Configure configure = request.getWrite().getConfigure();
      if (configure.hasLock()) {
        possibleCapacities.merge(
            new Lock(request.getZone(), configure.getLock()), configure.getCapacity(), Math::max);
      }
    }
    for (History.Result result : history.resultsByHold()) {
      Configured configured = result.reply().getConfigured();
      if (configured.hasLock()) {
        String zone = result.operation().request().getZone();
        capacities.put(new Lock(zone, configured.getLock()), configured.getCapacity());
      }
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
    for (Lock lock : locksOf(task, claim)) {
      int capacity =
          Math.max(capacities.getOrDefault(lock, 1), possibleCapacities.getOrDefault(lock, 0));
      require(
          holders.getOrDefault(lock, 0) < capacity,
          "more held tasks share a lock than its capacity",
          task,
          operation);
    }
    Long lastToken = lastTokens.put(task.zone(), claim.getToken());
    require(
        lastToken == null || claim.getToken() > lastToken, "a token did not grow", task, operation);
  }

  private void beginHold(TaskName task, ClaimedTask claim) {
    held.put(task, claim);
    locksOf(task, claim).forEach(lock -> holders.merge(lock, 1, Integer::sum));
  }

  private static List<Lock> locksOf(TaskName task, ClaimedTask claim) {
    return LockFields.of(claim).stream().map(name -> new Lock(task.zone(), name)).toList();
  }

  private void endHold(TaskName task, History.Result result) {
    Write write = result.write();
    if (write.hasComplete()) {
      require(completed.add(task), "a task was completed twice", task, result.operation());
    }
    ClaimedTask claim = held.remove(task);
    if (claim != null) {
      locksOf(task, claim).forEach(lock -> holders.merge(lock, -1, Integer::sum));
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
