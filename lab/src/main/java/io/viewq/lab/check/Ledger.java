package io.viewq.lab.check;

import static java.util.Objects.requireNonNull;

import io.viewq.lab.check.Holds.Stripe;
import io.viewq.lab.check.QueueLedger.Task;
import io.viewq.lab.check.Violation.Kind;
import io.viewq.lab.link.Answer;
import io.viewq.lab.link.Answer.State;
import io.viewq.lab.link.Counts;
import io.viewq.lab.link.Grant;
import io.viewq.lab.link.Operation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the devices of one zone have sent and been told, against which each new answer is checked.
 *
 * <p>An operation counts from when it is sent, since its effects may be seen before its answer is.
 * The ledger has an entry for each task and lock that is held; other tasks take a few bits at most.
 *
 * <p>Any number of threads may send and answer at once. All that is known of a task is read and
 * changed under the monitor of its stripe in {@link #tasks}, and likewise for a lock. A thread that
 * needs both takes the task's first. Each fact about a whole queue or zone is one atomic value.
 */
public final class Ledger {
  /** An operation in flight, with what its answer is checked against. */
  public static final class Sent {
    private final Operation operation;
    private final long afterPosition;
    private long answeredBefore;
    private long claimable;
    private boolean mustCancel;
    private @Nullable Hold task;
    private @Nullable Hold lock;
    private @Nullable AisleHolds aisle;
    private long token;

    private Sent(Operation operation, long afterPosition) {
      this.operation = operation;
      this.afterPosition = afterPosition;
    }
  }

  private final String zone;
  private final Violations violations;
  private final boolean finishedAreKept;
  private final int series;
  private final Map<String, QueueLedger> queues = new LinkedHashMap<>();
  private final Holds tasks = new Holds();
  private final Holds locks = new Holds();
  private final Map<String, AisleHolds> aisles = new ConcurrentHashMap<>();
  // A task has one of these in flight at most, so that each has only its holders to race with.
  private final Map<String, Operation.ById> namedById = new ConcurrentHashMap<>();
  private final Set<String> cancelRequested = ConcurrentHashMap.newKeySet();
  private final LongAdder sentCount = new LongAdder();
  private final LongAdder answeredCount = new LongAdder();
  private final AtomicLong highestPosition = new AtomicLong();
  private final TokenOrder tokens = new TokenOrder();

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

  /** Call this before other threads use the ledger. */
  public void addQueue(String queue, Catalog.Contents contents) {
    queues.put(queue, new QueueLedger(new Catalog(zone, queue, contents), series));
  }

  /** Takes over a queue into which an earlier run has loaded a backlog of that size. */
  public void inherit(String queue, Counts counts, long backlog) {
    queue(queue).inherit(counts, backlog);
  }

  /** Makes up the next tasks of the backlog, which one session must then send, in order. */
  public Operation.Enqueue issueBacklog(String queue, int count) {
    return issue(queue, /* forBacklog= */ true, count);
  }

  /** Call this once, while nothing is in flight. */
  public void backlogIsWhole() {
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
  public Operation.@Nullable ById issueById(String queue, RandomGenerator random) {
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
    synchronized (tasks.stripeOf(task.id())) {
      return !task.isFinished() && namedById.putIfAbsent(task.id(), operation) == null
          ? operation
          : null;
    }
  }

  /** Notes an operation just before it is sent. */
  public Sent sending(Operation operation) {
    Sent sent = new Sent(operation, highestPosition.get());
    sentCount.increment();
    Operation.Claim claim = operation.claim();
    if (claim != null) {
      noteClaimable(queue(claim.queues().getFirst()), sent);
    }
    switch (operation) {
      case Operation.Enqueue _, Operation.Claim _, Operation.Extend _ -> {}
      case Operation.Complete(Grant task, _) -> release(task, sent);
      case Operation.Requeue(Grant task) -> release(task, sent);
      case Operation.ById named -> {
        Stripe stripe = tasks.stripeOf(named.id());
        synchronized (stripe) {
          namedById.put(named.id(), named);
          sent.task = stripe.last(named.id());
        }
      }
    }
    return sent;
  }

  /** Checks an answer. Returns the task that the device now holds, if it rightly got one. */
  public @Nullable Grant answered(Sent sent, Answer answer) {
    long position = answer.position();
    // A read has the position of the last write that it reflects.
    long earliest = sent.afterPosition + (sent.operation instanceof Operation.LookUp ? 0 : 1);
    check(position >= earliest, Kind.POSITION_OUT_OF_ORDER, sent, answer);
    if (position > highestPosition.get()) {
      highestPosition.accumulateAndGet(position, Math::max);
    }
    Grant granted = null;
    if (sent.operation instanceof Operation.ById named) {
      Task task = requireNonNull(queue(named.queue()).task(named.id()));
      synchronized (tasks.stripeOf(named.id())) {
        answeredById(named, task, sent, answer);
      }
    } else {
      checkEffect(sent, answer);
      granted = checkClaim(sent, answer);
    }
    // Last, so that a claim sent meanwhile counts this as overlapping until its effects are noted.
    answeredCount.increment();
    return granted;
  }

  public void refused(Sent sent, Throwable refusal) {
    report(Kind.REFUSED, sent.operation.verb() + ": " + refusal.getMessage());
  }

  /** Returns what each queue that has been used must hold, once nothing is in flight. */
  public Map<String, Counts> expectedCounts() {
    Map<String, Counts> counts = new LinkedHashMap<>();
    queues.forEach((name, queue) -> counts.put(name, queue.counts()));
    counts.values().removeIf(Counts.ZERO::equals);
    return counts;
  }

  /** Checks the cluster's own counts of a queue, once nothing is in flight. */
  public void counted(String queue, Counts actual) {
    Counts expected = queue(queue).counts();
    if (!actual.equals(expected)) {
      report(Kind.MISCOUNTED, "queue %s has %s, not %s".formatted(queue, actual, expected));
    }
  }

  public Optional<String> queueWithReadyTask() {
    return queues.entrySet().stream()
        .filter(queue -> queue.getValue().counts().ready() > 0)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private Operation.Enqueue issue(String queue, boolean forBacklog, int count) {
    TaskNumber first = queue(queue).issue(forBacklog, count);
    Catalog catalog = queue(queue).catalog();
    List<Operation.NewTask> issued = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      issued.add(catalog.task(first.plus(i)));
    }
    return new Operation.Enqueue(queue, issued);
  }

  private void noteClaimable(QueueLedger queue, Sent sent) {
    if (queue.catalog().hidesFewTasks()) {
      // In this order, so that each answer whose effects are missing counts as overlapping.
      sent.answeredBefore = answeredCount.sum();
      sent.claimable = queue.claimable();
    }
  }

  private void release(Grant grant, Sent sent) {
    Stripe stripe = tasks.stripeOf(grant.id());
    synchronized (stripe) {
      Hold hold = requireNonNull(stripe.last(grant.id()));
      sent.task = hold;
      hold.releaseSent();
      if (sent.operation instanceof Operation.Requeue) {
        hold.task().requeued(grant.attempt());
        sent.mustCancel = cancelRequested.contains(grant.id());
      } else {
        hold.task().completed();
        cancelRequested.remove(grant.id());
      }
      if (grant.lock() != null) {
        Stripe lockStripe = locks.stripeOf(grant.lock());
        synchronized (lockStripe) {
          sent.lock = requireNonNull(lockStripe.last(grant.lock()));
          sent.lock.releaseSent();
        }
      }
      if (grant.aisle() != null) {
        sent.aisle = aisle(grant.aisle());
        sent.token = grant.token();
        sent.aisle.releaseSent(sent.token);
      }
    }
  }

  private void checkEffect(Sent sent, Answer answer) {
    check(answer.tookEffect(), Kind.NO_EFFECT, sent, answer);
    if (sent.task != null) {
      released(sent.task, sent, answer);
    } else if (sent.operation instanceof Operation.Enqueue(String queue, var added)) {
      queue(queue).enqueued(added.getFirst().id(), added.size());
    } else if (sent.operation instanceof Operation.Extend) {
      check(answer.state() == State.HELD, Kind.WRONG_STATE, sent, answer);
    }
  }

  private @Nullable Grant checkClaim(Sent sent, Answer answer) {
    if (answer.tasks().isEmpty()) {
      if (sent.claimable > 0) {
        long overlapping = sentCount.sum() - sent.answeredBefore;
        check(sent.claimable <= overlapping * Catalog.LARGEST_PALLET, Kind.LOST_TASK, sent, answer);
      }
      return null;
    }
    Grant grant = answer.tasks().getFirst();
    Task task = wasAskedFor(sent.operation, answer) ? queue(grant.queue()).task(grant.id()) : null;
    check(task != null, Kind.UNKNOWN_TASK, sent, answer);
    return task != null && accept(task, grant, sent, answer) ? grant : null;
  }

  private void released(Hold hold, Sent sent, Answer answer) {
    Stripe stripe = tasks.stripeOf(hold.name());
    synchronized (stripe) {
      check(stripe.end(hold, answer.position()), Kind.TASK_HELD_TWICE, sent, answer);
      if (sent.lock != null) {
        Stripe lockStripe = locks.stripeOf(sent.lock.name());
        synchronized (lockStripe) {
          check(lockStripe.end(sent.lock, answer.position()), Kind.LOCK_HELD_TWICE, sent, answer);
        }
      }
      if (sent.aisle != null) {
        check(
            sent.aisle.releasedAt(sent.token, answer.position()),
            Kind.CAPACITY_PASSED,
            sent,
            answer);
      }
      if (sent.operation instanceof Operation.Requeue) {
        requeued(hold.task(), sent, answer);
      }
    }
  }

  private void requeued(Task task, Sent sent, Answer answer) {
    boolean mayBeCancelled =
        cancelRequested.contains(task.id()) || namedById.get(task.id()) instanceof Operation.Cancel;
    if (answer.state() == State.CANCELLED && mayBeCancelled) {
      cancelRequested.remove(task.id());
      task.cancelled();
    } else {
      check(answer.state() == State.READY && !sent.mustCancel, Kind.WRONG_STATE, sent, answer);
    }
  }

  private void answeredById(Operation.ById named, Task task, Sent sent, Answer answer) {
    namedById.remove(named.id());
    State state = answer.state();
    if (state == State.CANCELLED && named instanceof Operation.Cancel && answer.tookEffect()) {
      boolean wasFree =
          !task.isFinished() && tasks.stripeOf(named.id()).isFreeAt(named.id(), answer.position());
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
    Stripe stripe = tasks.stripeOf(grant.id());
    synchronized (stripe) {
      boolean right =
          check(!task.isFinished(), Kind.CLAIMED_AFTER_COMPLETION, sent, answer)
              && check(stripe.isFreeAt(grant.id(), position), Kind.TASK_HELD_TWICE, sent, answer)
              && (lock == null
                  ? isAsExpected(task, grant, sent, answer)
                  : acceptWithLock(lock, task, grant, sent, answer));
      if (right) {
        check(task.isInTurn(grant, position), Kind.CLAIMED_OUT_OF_ORDER, sent, answer);
        if (grant.aisle() != null) {
          check(
              aisle(grant.aisle()).claimedAt(grant.token(), position),
              Kind.CAPACITY_PASSED,
              sent,
              answer);
        }
        task.claimed();
        stripe.begin(grant.id(), task);
      }
      return right;
    }
  }

  private boolean acceptWithLock(String lock, Task task, Grant grant, Sent sent, Answer answer) {
    Stripe stripe = locks.stripeOf(lock);
    synchronized (stripe) {
      boolean right =
          check(stripe.isFreeAt(lock, answer.position()), Kind.LOCK_HELD_TWICE, sent, answer)
              && isAsExpected(task, grant, sent, answer);
      if (right) {
        stripe.begin(lock, task);
      }
      return right;
    }
  }

  /** The token comes last, since one that is in order is noted as the zone's latest. */
  private boolean isAsExpected(Task task, Grant grant, Sent sent, Answer answer) {
    boolean isUpdating = namedById.get(grant.id()) instanceof Operation.Update;
    return check(task.isIntact(grant, isUpdating), Kind.DAMAGED_TASK, sent, answer)
        && check(task.isNextAttempt(grant.attempt()), Kind.WRONG_ATTEMPT, sent, answer)
        && check(
            tokens.claimed(answer.position(), grant.token()),
            Kind.TOKEN_OUT_OF_ORDER,
            sent,
            answer);
  }

  private AisleHolds aisle(String name) {
    return aisles.computeIfAbsent(name, _ -> new AisleHolds(Catalog.Aisles.CAPACITY));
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
