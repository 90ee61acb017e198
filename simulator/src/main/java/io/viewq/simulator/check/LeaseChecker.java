package io.viewq.simulator.check;

import static java.util.stream.Collectors.toCollection;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.Requested;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Operation;
import io.viewq.simulator.observe.ReplicaId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A lease that falls due in an outage gets its grace, and none that a read has counted down grows
 * again. It judges the tasks that nobody has asked to extend, give back or release.
 */
final class LeaseChecker extends Checker {
  /**
   * A pause between deliveries that is an outage of over 5 s for certain: the time is marked only
   * each second, and a sequencer goes on ordering for 2 s.
   */
  private static final long OUTAGE_MILLIS = 9_000;

  private static final long GRACE_MILLIS = 30_000;

  /** Replicas' estimates of the time differ, by no more than they may be ahead of the log. */
  private static final long ESTIMATE_MILLIS = 1_250;

  /** A claim, the earliest real time at which its lease is due, and the least that was left. */
  private static final class Lease {
    final long token;
    final long position;
    final long dueMillis;
    long shownMillis = Long.MAX_VALUE;
    long shownAtMillis;

    Lease(long token, long position, long dueMillis) {
      this.token = token;
      this.position = position;
      this.dueMillis = dueMillis;
    }
  }

  private final Map<TaskName, Lease> leases = new HashMap<>();
  private final Set<TaskName> touched = new HashSet<>();

  /** Each group's last deliveries before its outages. */
  private final Map<Integer, List<History.Step>> outages = new HashMap<>();

  LeaseChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Delivered delivered -> noteDelivery(delivered.replica(), delivered.after());
      case ViewDelivered delivered -> noteDelivery(delivered.replica(), delivered.after());
      case Forked(var parent, int child, var first) ->
          outages.computeIfAbsent(
              child,
              _ ->
                  outages.getOrDefault(parent.group(), List.of()).stream()
                      .filter(it -> it.after().position() < first.position())
                      .collect(toCollection(ArrayList::new)));
      case Requested(var attempt) ->
          touched.addAll(TaskName.allHeldIn(attempt.operation().request()));
      case Answered answered ->
          answered.result().ifPresent(reply -> check(answered.attempt().operation(), reply));
      default -> {}
    }
  }

  private void noteDelivery(ReplicaId replica, Checkpoint after) {
    int group = replica.group();
    History.Step last = history.stepAt(group, history.head(group).position());
    if (history.isNews(replica, after) && history.nowMillis() - last.realMillis() > OUTAGE_MILLIS) {
      outages.computeIfAbsent(group, _ -> new ArrayList<>()).add(last);
    }
  }

  private void check(Operation operation, Reply reply) {
    long beganMillis = history.fateOf(operation).began.realMillis();
    for (ClaimedTask held : reply.getWorker().getHeldList()) {
      checkShown(TaskName.of(operation, held.getId()), held, beganMillis);
    }
    Stream.concat(Stream.of(reply.getTask()), reply.getTasks().getTasksList().stream())
        .filter(it -> it.getState() == TaskState.READY || it.getState() == TaskState.OVERDUE)
        .map(TaskInfo::getId)
        .forEach(id -> checkEnded(operation, id, reply.getPosition()));
    for (ClaimedTask claim : new History.Result(operation, reply).claimed()) {
      checkEnded(operation, claim.getId(), reply.getPosition());
      leases.merge(
          TaskName.of(operation, claim.getId()),
          new Lease(claim.getToken(), reply.getPosition(), beganMillis + claim.getLeaseMs()),
          (known, next) -> known.token >= next.token ? known : next);
    }
  }

  private void checkShown(TaskName task, ClaimedTask held, long beganMillis) {
    Lease lease = leases.get(task);
    if (lease == null || lease.token != held.getToken() || touched.contains(task)) {
      return;
    }
    require(
        beganMillis <= lease.shownAtMillis
            || held.getLeaseMs() - ESTIMATE_MILLIS <= lease.shownMillis,
        "a lease grew",
        task,
        lease.shownMillis + " ms and then " + held.getLeaseMs());
    if (held.getLeaseMs() < lease.shownMillis) {
      lease.shownMillis = held.getLeaseMs();
      lease.shownAtMillis = history.nowMillis();
    }
  }

  private void checkEnded(Operation operation, String id, long position) {
    TaskName task = TaskName.of(operation, id);
    Lease lease = leases.get(task);
    if (lease == null || position <= lease.position || touched.contains(task)) {
      return;
    }
    int group = history.groupAt(operation, position);
    long seenMillis = history.stepAt(group, position).after().timeMillis();
    for (History.Step outage : outages.getOrDefault(group, List.of())) {
      boolean fellDueInIt =
          lease.position <= outage.after().position()
              && lease.dueMillis > outage.realMillis() + GroupTimeChecker.ROUNDING_MILLIS;
      require(
          !fellDueInIt || seenMillis >= outage.after().timeMillis() + GRACE_MILLIS,
          "a lease ended without its grace",
          task,
          operation,
          outage.after());
    }
  }
}
