package io.viewq.fleet.check;

import static java.util.Objects.requireNonNull;

import io.viewq.fleet.check.Violation.Kind;
import io.viewq.fleet.link.Answer;
import io.viewq.fleet.link.Counts;
import io.viewq.fleet.link.Grant;
import io.viewq.fleet.link.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the devices of one zone have sent and been told, against which each new answer is checked.
 *
 * <p>An operation counts from when it is sent, since its effects may be seen before its answer is.
 * The ledger has an entry for each lock and for each task that has been claimed but not completed;
 * other tasks take a bit at most.
 */
public final class Ledger {
  /** An operation in flight, with what its answer is checked against. */
  public static final class Sent {
    private final Operation operation;
    private final long afterPosition;
    private @Nullable Hold task;
    private @Nullable Hold lock;

    private Sent(Operation operation, long afterPosition) {
      this.operation = operation;
      this.afterPosition = afterPosition;
    }
  }

  private final String zone;
  private final Catalog catalog;
  private final Violations violations;
  private final Map<String, QueueLedger> queues = new LinkedHashMap<>();
  private final Map<String, Hold> tasks = new HashMap<>();
  private final Map<String, Hold> locks = new HashMap<>();
  private long highestPosition;
  private long latestClaimPosition;
  private long latestClaimToken = Long.MIN_VALUE;

  public Ledger(String zone, Catalog catalog, Violations violations) {
    this.zone = zone;
    this.catalog = catalog;
    this.violations = violations;
  }

  /** Makes up new tasks, which the caller must then send. */
  public synchronized Operation.Enqueue issue(String queue, int count) {
    QueueLedger ledger = queue(queue);
    List<Operation.NewTask> issued = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      issued.add(catalog.task(ledger.issueId()));
    }
    return new Operation.Enqueue(queue, issued);
  }

  /** Notes an operation just before it is sent. */
  public synchronized Sent sending(Operation operation) {
    Sent sent = new Sent(operation, highestPosition);
    switch (operation) {
      case Operation.Enqueue _, Operation.Claim _ -> {}
      case Operation.Complete(Grant task, _) -> {
        release(task, sent);
        tasks.remove(task.id());
        queue(task.queue()).completed(task.id());
      }
      case Operation.Requeue(Grant task) -> {
        release(task, sent);
        queue(task.queue()).requeued();
      }
    }
    return sent;
  }

  /** Checks an answer. Returns the task that the device now holds, if it rightly got one. */
  public synchronized @Nullable Grant answered(Sent sent, Answer answer) {
    long position = answer.position();
    check(position > sent.afterPosition, Kind.POSITION_OUT_OF_ORDER, sent, answer);
    check(answer.tookEffect(), Kind.NO_EFFECT, sent, answer);
    check(sent.task == null || sent.task.releasedAt(position), Kind.TASK_HELD_TWICE, sent, answer);
    check(sent.lock == null || sent.lock.releasedAt(position), Kind.LOCK_HELD_TWICE, sent, answer);
    highestPosition = Math.max(highestPosition, position);
    if (answer.tasks().isEmpty()) {
      return null;
    }
    Grant task = answer.tasks().getFirst();
    boolean accepted =
        check(wasAskedFor(sent.operation, answer), Kind.UNKNOWN_TASK, sent, answer)
            && accept(task, sent, answer);
    return accepted ? task : null;
  }

  public void refused(Sent sent, Throwable refusal) {
    report(Kind.REFUSED, sent.operation.verb() + ": " + refusal.getMessage());
  }

  /** Returns what each queue that has been used must hold, once nothing is in flight. */
  public synchronized Map<String, Counts> expectedCounts() {
    Map<String, Counts> counts = new LinkedHashMap<>();
    queues.forEach((name, queue) -> counts.put(name, queue.counts()));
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

  private void release(Grant task, Sent sent) {
    sent.task = requireNonNull(tasks.get(task.id()));
    sent.task.releaseSent();
    if (task.lock() != null) {
      sent.lock = requireNonNull(locks.get(task.lock()));
      sent.lock.releaseSent();
    }
  }

  private boolean wasAskedFor(Operation operation, Answer answer) {
    Operation.Claim claim = operation.claim();
    Grant task = answer.tasks().getFirst();
    return claim != null
        && answer.tasks().size() == 1
        && task.queue().equals(claim.queue())
        && queue(task.queue()).wasIssued(task.id());
  }

  private boolean accept(Grant task, Sent sent, Answer answer) {
    long position = answer.position();
    QueueLedger queue = queue(task.queue());
    Hold last = tasks.get(task.id());
    Hold lock = task.lock() == null ? null : locks.get(task.lock());
    int attempt = last == null ? 1 : last.attempt() + 1;
    boolean right =
        check(!queue.isCompleted(task.id()), Kind.CLAIMED_AFTER_COMPLETION, sent, answer)
            && check(last == null || last.succeededAt(position), Kind.TASK_HELD_TWICE, sent, answer)
            && check(lock == null || lock.succeededAt(position), Kind.LOCK_HELD_TWICE, sent, answer)
            && check(catalog.isIntact(task), Kind.DAMAGED_TASK, sent, answer)
            && check(task.attempt() == attempt, Kind.WRONG_ATTEMPT, sent, answer)
            && check(isInOrder(task.token(), position), Kind.TOKEN_OUT_OF_ORDER, sent, answer);
    if (right) {
      queue.claimed();
      hold(task, position);
    }
    return right;
  }

  private boolean isInOrder(long token, long position) {
    return position > latestClaimPosition
        ? token > latestClaimToken
        : position < latestClaimPosition && token < latestClaimToken;
  }

  private void hold(Grant task, long position) {
    tasks.put(task.id(), new Hold(task.attempt()));
    if (task.lock() != null) {
      locks.put(task.lock(), new Hold(task.attempt()));
    }
    if (position > latestClaimPosition) {
      latestClaimPosition = position;
      latestClaimToken = task.token();
    }
  }

  private QueueLedger queue(String name) {
    return queues.computeIfAbsent(name, QueueLedger::new);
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
