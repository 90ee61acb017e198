package io.viewq.simulator.check;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Arrived;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.Stopped;
import io.viewq.simulator.observe.Operation;
import io.viewq.simulator.observe.ReplicaId;
import io.viewq.state.tasks.Hold;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A holder whose command reached a member of the group before its lease was due does not lose its
 * task to a requeue, if it goes on trying. That holds even if the member then freezes or crashes.
 */
final class WaitingHolderChecker extends Checker {
  /** An operation that is decided this soon after a copy arrived has been pursued for certain. */
  private static final long PURSUIT_MILLIS = 9_000;

  /** A copy that reached a running member of that view. */
  private record Arrival(long millis, NodeId node, View view) {}

  private record Stop(ReplicaId replica, long millis) {}

  /** A claim, and the earliest real time at which its lease is due. */
  private record Lease(long token, long dueMillis) {}

  private final Set<ReplicaId> running = new HashSet<>();
  private final List<Stop> stops = new ArrayList<>();
  private final Map<Integer, List<Arrival>> arrivals = new HashMap<>();

  WaitingHolderChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Started started -> running.add(started.replica());
      case Stopped(var replica) -> {
        running.remove(replica);
        stops.add(new Stop(replica, history.nowMillis()));
      }
      case Arrived(var attempt) when !attempt.resolving() -> noteArrival(attempt);
      default -> {}
    }
  }

  private void noteArrival(Attempt attempt) {
    Operation operation = attempt.operation();
    NodeId node = attempt.node();
    int group = history.groupOf(operation);
    View view = history.head(group).view().orElse(null);
    if (view != null
        && view.members().contains(node)
        && running.contains(new ReplicaId(node, group))) {
      arrivals
          .computeIfAbsent(operation.serial(), _ -> new ArrayList<>())
          .add(new Arrival(history.nowMillis(), node, view));
    }
  }

  @Override
  void finish() {
    Set<TaskName> uncertain = history.uncertainTasks();
    Map<TaskName, Lease> leases = new HashMap<>();
    Map<TaskName, Set<Lease>> lapsed = new HashMap<>();
    for (History.Result result : history.resultsByHold()) {
      Operation operation = result.operation();
      long beganMillis = history.fateOf(operation).began.realMillis();
      Write write = result.write();
      TaskName task = TaskName.heldIn(operation.request()).orElse(null);
      Hold hold = Hold.allOf(write).stream().findFirst().orElse(null);
      if (task != null && !result.reply().hasFailure()) {
        Lease lease = leases.remove(task);
        if (lease != null && write.hasExtend()) {
          leases.put(task, new Lease(lease.token, beganMillis + write.getExtend().getLeaseMs()));
        }
      } else if (task != null
          && hold != null
          && result.reply().getFailure().getCode() == ErrorCode.STALE_TOKEN
          && !uncertain.contains(task)) {
        Set<Lease> candidates = new HashSet<>(lapsed.getOrDefault(task, Set.of()));
        if (leases.containsKey(task)) {
          candidates.add(leases.get(task));
        }
        candidates.stream().filter(it -> it.token == hold.token()).forEach(it -> check(result, it));
      }
      for (ClaimedTask claim : result.claimed()) {
        TaskName claimed = TaskName.of(operation, claim.getId());
        Lease earlier =
            leases.put(claimed, new Lease(claim.getToken(), beganMillis + claim.getLeaseMs()));
        if (earlier != null) {
          lapsed.computeIfAbsent(claimed, _ -> new HashSet<>()).add(earlier);
        }
      }
    }
  }

  /** Takes the refusal of a command whose claim nothing but a timer has ended. */
  private void check(History.Result refusal, Lease lease) {
    Operation operation = refusal.operation();
    int group = history.groupAt(operation, refusal.reply().getPosition());
    History.Step decided = history.stepAt(group, refusal.reply().getPosition());
    for (Arrival arrival : arrivals.getOrDefault(operation.serial(), List.of())) {
      require(
          arrival.millis >= lease.dueMillis - GroupTimeChecker.ROUNDING_MILLIS
              || decided.realMillis() - arrival.millis > PURSUIT_MILLIS
              || !wasWatched(group, arrival, decided),
          "a holder that asked in time lost its task",
          operation,
          "reached " + arrival.node + " " + (lease.dueMillis - arrival.millis) + " ms before");
    }
  }

  /**
   * Whether each sequencer up to the decision had lately heard from the node. One that has since
   * restarted, or that follows another across a broken link, may not have.
   */
  private boolean wasWatched(int group, Arrival arrival, History.Step decided) {
    View last = decided.after().view().orElseThrow();
    return last.epoch().equals(arrival.view.epoch())
        || (arrival.view.sequencer().equals(arrival.node)
            && arrival.view.members().contains(last.sequencer())
            && stops.stream()
                .noneMatch(
                    stop ->
                        stop.replica.group() == group
                            && !stop.replica.node().equals(arrival.node)
                            && stop.millis >= arrival.millis - PURSUIT_MILLIS
                            && stop.millis <= decided.realMillis()));
  }
}
