package io.viewq.lab.check;

import static java.util.Objects.requireNonNull;

import io.viewq.lab.check.QueueLedger.Task;
import io.viewq.lab.check.Violation.Kind;
import io.viewq.lab.link.Answer;
import io.viewq.lab.link.Answer.State;
import io.viewq.lab.link.Counts;
import io.viewq.lab.link.Grant;
import io.viewq.lab.link.Operation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the devices of one zone have sent and been told, against which each new answer is checked.
 *
 * <p>An operation counts from when it is sent, since its effects may be seen before its answer is.
 * The ledger has an entry for each task and lock that is held; other tasks take a few bits at most.
 */
public final class Ledger {
  /** An operation in flight, with what its answer is checked against. */
  public static final class Sent {
    private final Operation operation;
    private final long afterPosition;
    private final long answeredBefore;
    private long claimable;
    private boolean mustCancel;
    private @Nullable Hold task;
    private @Nullable Hold lock;

    private Sent(Operation operation, long afterPosition, long answeredBefore) {
      this.operation = operation;
      this.afterPosition = afterPosition;
      this.answeredBefore = answeredBefore;
    }
  }

  private final String zone;
  private final Violations violations;
  private final boolean finishedAreKept;
  private final int series;
  private final Map<String, QueueLedger> queues = new LinkedHashMap<>();
  private final Holds tasks = new Holds();
  private final Holds locks = new Holds();
  // A task has one of these in flight at most, so that each has only its holders to race with.
  private final Map<String, Operation.ById> namedById = new HashMap<>();
  private final Set<String> cancelRequested = new HashSet<>();
  private long sentCount;
  private long answeredCount;
  private long highestPosition;
  private long latestClaimPosition;
  private long latestClaimToken = Long.MIN_VALUE;

  /**
   * Begins with no queues.
   *
   * @param start tells this run's tasks from those of other runs on the same queues
   * @param finishedAreKept whether the cluster must still know the tasks that earlier runs finished
   */
  public Ledger(String zone, Instant start, boolean finishedAreKept, Violations violations) {
    this.zone = zone;
    this.violations = violations;
    this.finishedAreKept = finishedAreKept;
    series = 1 + Math.floorMod(start.toEpochMilli(), TaskNumber.SERIES_LIMIT - 1);
  }

  public synchronized void addQueue(String queue, Catalog.Contents contents) {
    queues.put(queue, new QueueLedger(new Catalog(zone, queue, contents), series));
  }

  /** Takes over a queue into which an earlier run has loaded a backlog of that size. */
  public synchronized void inherit(String queue, Counts counts, long backlog) {
    queue(queue).inherit(counts, backlog);
  }

  /** Makes up the next tasks of the backlog, which one session must then send, in order. */
  public Operation.Enqueue issueBacklog(String queue, int count) {
    return issue(queue, /* forBacklog= */ true, count);
  }

  /** Call this once, while nothing is in flight. */
  public synchronized void backlogIsWhole() {
    queues.values().forEach(QueueLedger::backlogIsWhole);
  }

  /** Makes up new tasks, which the caller must then send. */
  public Operation.Enqueue issue(String queue, int count) {
    return issue(queue, /* forBacklog= */ false, count);
  }

  /**
   * Makes up a cancel, an update or a look-up of any unfinished task, which the caller must then
   * send. Returns null if it finds no task.
   */
  public synchronized Operation.@Nullable ById issueById(String queue, RandomGenerator random) {
    Task task = queue(queue).draw(random);
    if (task == null) {
      return null;
    }
    Operation.ById operation =
        switch (random.nextInt(3)) {
          case 0 -> new Operation.Cancel(queue, task.id());
          case 1 -> new Operation.Update(queue, task.id(), task.updatedPriority());
          default -> new Operation.LookUp(queue, task.id());
        };
    return namedById.putIfAbsent(operation.id(), operation) == null ? operation : null;
  }

  /** Notes an operation just before it is sent. */
  public synchronized Sent sending(Operation operation) {
    Sent sent = new Sent(operation, highestPosition, answeredCount);
    sentCount++;
    Operation.Claim claim = operation.claim();
    if (claim != null) {
      sent.claimable = queue(claim.queues().getFirst()).claimable();
    }
    switch (operation) {
      case Operation.Enqueue _, Operation.Claim _, Operation.Extend _ -> {}
      case Operation.Complete(Grant task, _) -> {
        release(task, sent).completed();
        cancelRequested.remove(task.id());
      }
      case Operation.Requeue(Grant task) -> {
        release(task, sent).requeued(task.attempt());
        sent.mustCancel = cancelRequested.contains(task.id());
      }
      case Operation.ById named -> {
        namedById.put(named.id(), named);
        sent.task = tasks.last(named.id());
      }
    }
    return sent;
  }

  /** Checks an answer. Returns the task that the device now holds, if it rightly got one. */
  public synchronized @Nullable Grant answered(Sent sent, Answer answer) {
    answeredCount++;
    long position = answer.position();
    // A read has the position of the last write that it reflects.
    long earliest = sent.afterPosition + (sent.operation instanceof Operation.LookUp ? 0 : 1);
    check(position >= earliest, Kind.POSITION_OUT_OF_ORDER, sent, answer);
    highestPosition = Math.max(highestPosition, position);
    if (sent.operation instanceof Operation.ById named) {
      answeredById(named, sent, answer);
      return null;
    }
    check(answer.tookEffect(), Kind.NO_EFFECT, sent, answer);
    check(sent.task == null || tasks.end(sent.task, position), Kind.TASK_HELD_TWICE, sent, answer);
    check(sent.lock == null || locks.end(sent.lock, position), Kind.LOCK_HELD_TWICE, sent, answer);
    if (sent.operation instanceof Operation.Enqueue(String queue, var added)) {
      queue(queue).enqueued(added.getFirst().id(), added.size());
    } else if (sent.operation instanceof Operation.Requeue(Grant task)) {
      requeued(task, sent, answer);
    } else if (sent.operation instanceof Operation.Extend) {
      check(answer.state() == State.HELD, Kind.WRONG_STATE, sent, answer);
    }
    if (answer.tasks().isEmpty()) {
      long overlapping = sentCount - sent.answeredBefore;
      check(sent.claimable <= overlapping * Catalog.LARGEST_PALLET, Kind.LOST_TASK, sent, answer);
      return null;
    }
    Grant grant = answer.tasks().getFirst();
    Task task = wasAskedFor(sent.operation, answer) ? queue(grant.queue()).task(grant.id()) : null;
    check(task != null, Kind.UNKNOWN_TASK, sent, answer);
    return task != null && accept(task, grant, sent, answer) ? grant : null;
  }

  public void refused(Sent sent, Throwable refusal) {
    report(Kind.REFUSED, sent.operation.verb() + ": " + refusal.getMessage());
  }

  /** Returns what each queue that has been used must hold, once nothing is in flight. */
  public synchronized Map<String, Counts> expectedCounts() {
    Map<String, Counts> counts = new LinkedHashMap<>();
    queues.forEach((name, queue) -> counts.put(name, queue.counts()));
    counts.values().removeIf(Counts.ZERO::equals);
    return counts;
  }

  /** Checks the cluster's own counts of a queue, once nothing is in flight. */
  public synchronized void counted(String queue, Counts actual) {
    Counts expected = queue(queue).counts();
    if (!actual.equals(expected)) {
      report(Kind.MISCOUNTED, "queue %s has %s, not %s".formatted(queue, actual, expected));
    }
  }

  public synchronized Optional<String> queueWithReadyTask() {
    return queues.entrySet().stream()
        .filter(queue -> queue.getValue().counts().ready() > 0)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private Operation.Enqueue issue(String queue, boolean forBacklog, int count) {
    TaskNumber first;
    Catalog catalog;
    synchronized (this) {
      first = queue(queue).issue(forBacklog, count);
      catalog = queue(queue).catalog();
    }
    // Making a large batch under the lock would lengthen the waits of the zone's devices.
    List<Operation.NewTask> issued = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      issued.add(catalog.task(first.plus(i)));
    }
    return new Operation.Enqueue(queue, issued);
  }

  private Task release(Grant grant, Sent sent) {
    sent.task = requireNonNull(tasks.last(grant.id()));
    sent.task.releaseSent();
    if (grant.lock() != null) {
      sent.lock = requireNonNull(locks.last(grant.lock()));
      sent.lock.releaseSent();
    }
    return task(grant.queue(), grant.id());
  }

  private void requeued(Grant grant, Sent sent, Answer answer) {
    boolean mayBeCancelled =
        cancelRequested.contains(grant.id())
            || namedById.get(grant.id()) instanceof Operation.Cancel;
    if (answer.state() == State.CANCELLED && mayBeCancelled) {
      cancelRequested.remove(grant.id());
      task(grant.queue(), grant.id()).cancelled();
    } else {
      check(answer.state() == State.READY && !sent.mustCancel, Kind.WRONG_STATE, sent, answer);
    }
  }

  private void answeredById(Operation.ById named, Sent sent, Answer answer) {
    namedById.remove(named.id());
    Task task = task(named.queue(), named.id());
    State state = answer.state();
    if (state == State.CANCELLED && named instanceof Operation.Cancel && answer.tookEffect()) {
      boolean wasFree = !task.isFinished() && tasks.isFreeAt(named.id(), answer.position());
      check(wasFree, Kind.WRONG_STATE, sent, answer);
      task.cancelled();
      return;
    }
    boolean mayBeSo =
        switch (state) {
          case READY ->
              !(named instanceof Operation.Cancel) && (sent.task == null || !sent.task.isOn());
          case HELD -> true;
          case COMPLETED -> task.isFinished() || task.mayHaveBeenLeft(state);
          case CANCELLED ->
              task.isFinished()
                  || task.mayHaveBeenLeft(state)
                  || cancelRequested.contains(named.id());
          case NOT_FOUND -> !finishedAreKept && task.mayHaveBeenLeft(state);
          case OTHER -> false;
        };
    if (!check(
        mayBeSo, state == State.NOT_FOUND ? Kind.LOST_TASK : Kind.WRONG_STATE, sent, answer)) {
      return;
    }
    boolean isUnfinished = state == State.READY || state == State.HELD;
    if (!isUnfinished) {
      task.foundFinished();
    }
    switch (named) {
      case Operation.Cancel _ -> {
        check(answer.tookEffect() == isUnfinished, Kind.WRONG_STATE, sent, answer);
        if (!task.isFinished()) {
          cancelRequested.add(named.id());
        }
      }
      case Operation.Update _ -> {
        check(answer.tookEffect() == (state == State.READY), Kind.WRONG_STATE, sent, answer);
        if (answer.tookEffect()) {
          task.updated();
        }
      }
      case Operation.LookUp _ ->
          check(
              answer.tasks().size() == (isUnfinished ? 1 : 0)
                  && answer.tasks().stream()
                      .allMatch(seen -> task.isIntact(seen, /* updateIsInFlight= */ false)),
              Kind.DAMAGED_TASK,
              sent,
              answer);
    }
  }

  private static boolean wasAskedFor(Operation operation, Answer answer) {
    Operation.Claim claim = operation.claim();
    return claim != null
        && answer.tasks().size() == 1
        && claim.queues().contains(answer.tasks().getFirst().queue());
  }

  private boolean accept(Task task, Grant grant, Sent sent, Answer answer) {
    long position = answer.position();
    String lock = grant.lock();
    boolean isUpdating = namedById.get(grant.id()) instanceof Operation.Update;
    boolean right =
        check(!task.isFinished(), Kind.CLAIMED_AFTER_COMPLETION, sent, answer)
            && check(tasks.isFreeAt(grant.id(), position), Kind.TASK_HELD_TWICE, sent, answer)
            && check(
                lock == null || locks.isFreeAt(lock, position), Kind.LOCK_HELD_TWICE, sent, answer)
            && check(task.isIntact(grant, isUpdating), Kind.DAMAGED_TASK, sent, answer)
            && check(task.isNextAttempt(grant.attempt()), Kind.WRONG_ATTEMPT, sent, answer)
            && check(isInOrder(grant.token(), position), Kind.TOKEN_OUT_OF_ORDER, sent, answer);
    if (right) {
      check(task.isInTurn(grant, position), Kind.CLAIMED_OUT_OF_ORDER, sent, answer);
      task.claimed();
      hold(grant, position);
    }
    return right;
  }

  private boolean isInOrder(long token, long position) {
    return position > latestClaimPosition
        ? token > latestClaimToken
        : position < latestClaimPosition && token < latestClaimToken;
  }

  private void hold(Grant task, long position) {
    tasks.begin(task.id());
    if (task.lock() != null) {
      locks.begin(task.lock());
    }
    if (position > latestClaimPosition) {
      latestClaimPosition = position;
      latestClaimToken = task.token();
    }
  }

  private Task task(String queue, String id) {
    return requireNonNull(queue(queue).task(id));
  }

  private QueueLedger queue(String name) {
    return requireNonNull(queues.get(name));
  }

  private boolean check(boolean holds, Kind otherwise, Sent sent, Answer answer) {
    if (!holds) {
      report(
          otherwise,
          "%s, sent after position %d, was answered with %s"
              .formatted(sent.operation, sent.afterPosition, answer));
    }
    return holds;
  }

  private void report(Kind kind, String detail) {
    violations.add(kind, "in " + zone + ", " + detail);
  }
}
