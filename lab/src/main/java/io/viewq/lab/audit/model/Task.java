package io.viewq.lab.audit.model;

import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;

import com.google.protobuf.ByteString;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A task as last known. If it has a timer that is due, it may have moved on unseen. */
final class Task {
  /** A delay or a lease, which cannot end before its time on the recorder's clock. */
  static final class Timer {
    final Task task;
    final long earliestNanos;

    /** The first tick at which it could have ended; 0 until then. */
    long dueTick;

    Timer(Task task, long earliestNanos) {
      this.task = task;
      this.earliestNanos = earliestNanos;
    }
  }

  final List<String> locks;
  private final List<String> listedLocks;
  final @Nullable String replyTo;
  final @Nullable String tag;
  final long delayMillis;
  final String firstQueue;
  final List<String> after;
  final OnCancelled onCancelled;

  /** The ids that updates have added to its {@code after}. */
  final Set<String> added = new HashSet<>();

  final List<Task> awaited = new ArrayList<>();
  final List<Task> dependants = new ArrayList<>();
  long enqueuedTick;
  String id;
  ByteString payload;
  Queue queue;
  long priority;
  TaskState state = TaskState.TASK_STATE_UNSPECIFIED;
  int attempt;
  int uncountedAttempts;
  int resumed;
  boolean cancelRequested;

  /** The current or last holder. */
  String holder = "";

  long token;
  @Nullable ByteString result;
  @Nullable Timer timer;
  // It became ready between these ticks, which differ only if a timer made it so.
  long readyFromTick;
  long readyByTick;

  Task(String id, Queue queue, NewTask given) {
    this.id = id;
    this.queue = queue;
    firstQueue = queue.name;
    after = given.getAfterList();
    onCancelled = after.isEmpty() ? OnCancelled.CANCEL : given.getOnCancelled();
    payload = given.getPayload();
    delayMillis = given.getDelayMs();
    priority = given.getPriority();
    locks = LockFields.of(given);
    listedLocks = given.getLocksList();
    tag = given.hasTag() ? given.getTag() : null;
    replyTo = given.hasReplyTo() ? given.getReplyTo() : null;
  }

  static boolean isHeld(TaskState state) {
    return state == CLAIMED || state == OVERDUE;
  }

  static boolean isFinished(TaskState state) {
    return state == COMPLETED || state == CANCELLED;
  }

  /** The fleet spells each payload in one way only, so bytes can be compared. */
  boolean hasPayloadAndLockOf(NewTask repeat) {
    return repeat.getPayload().equals(payload)
        && Set.copyOf(LockFields.of(repeat)).equals(Set.copyOf(locks));
  }

  boolean isSameWorkAs(String inQueue, NewTask repeat) {
    return (inQueue.equals(firstQueue) || inQueue.equals(queue.name))
        && hasPayloadAndLockOf(repeat)
        && Objects.equals(repeat.hasTag() ? repeat.getTag() : null, tag)
        && Objects.equals(repeat.hasReplyTo() ? repeat.getReplyTo() : null, replyTo)
        && repeat.getDelayMs() <= delayMillis
        && (repeat.getAfterCount() == 0 || repeat.getOnCancelled() == onCancelled)
        && repeat.getAfterList().stream().allMatch(id -> after.contains(id) || added.contains(id))
        && awaited.stream()
            .allMatch(task -> repeat.getAfterList().contains(task.id) || added.contains(task.id));
  }

  boolean isCancelledBy(Task step) {
    return step.state == CANCELLED && onCancelled == OnCancelled.CANCEL;
  }

  boolean isOrWaitsFor(Task other) {
    return equals(other) || awaited.stream().anyMatch(step -> step.isOrWaitsFor(other));
  }

  void forgetAttempts() {
    attempt = 0;
    uncountedAttempts = 0;
  }

  boolean isDue() {
    return timer != null && timer.dueTick > 0;
  }

  /** Whether the end of its lease would take it from its holder. */
  boolean canLapse() {
    return state == CLAIMED && queue.requeuesOverdue();
  }

  boolean isSurelyAheadOf(Task other) {
    return priority != other.priority
        ? priority < other.priority
        : readyByTick < other.readyFromTick;
  }

  TaskState stateAfterRequeue(Requeue requeue) {
    if (cancelRequested) {
      return CANCELLED;
    }
    if (requeue.getDead()
        || (counts(requeue) && attempt - uncountedAttempts >= queue.settings.getMaxAttempts())) {
      return DEAD;
    }
    return delayMillisAfter(requeue) > 0 ? DELAYED : READY;
  }

  static boolean counts(Requeue requeue) {
    return requeue.getCountAttempt() || !requeue.hasCountAttempt();
  }

  long delayMillisAfter(Requeue requeue) {
    if (requeue.hasDelayMs() || !counts(requeue)) {
      return requeue.getDelayMs();
    }
    double doubled =
        Math.scalb((double) queue.settings.getBackoffMs(), attempt - uncountedAttempts - 1);
    return Math.min((long) doubled, queue.settings.getMaxBackoffMs());
  }

  TaskState stateAfterTimer() {
    if (state == DELAYED) {
      return READY;
    }
    return canLapse() ? stateAfterRequeue(Requeue.getDefaultInstance()) : OVERDUE;
  }

  /** Returns what a claim must show, which is {@code shown} for its time. */
  ClaimedTask asClaim(ClaimedTask shown, long leaseMillis) {
    ClaimedTask.Builder claim =
        shown.toBuilder()
            .clearLock()
            .clearLocks()
            .addAllLocks(listedLocks)
            .clearResumed()
            .clearTag()
            .setId(id)
            .setQueue(queue.name)
            .setPayload(payload)
            .setPriority(priority)
            .setAttempt(attempt)
            .setToken(token)
            .setLeaseMs(leaseMillis);
    if (tag != null) {
      claim.setTag(tag);
    }
    return (locks.isEmpty() ? claim : claim.setLock(locks.getFirst())).build();
  }

  /** Returns what a read must show, which is {@code shown} wherever the API leaves it open. */
  TaskInfo asInfo(TaskInfo shown) {
    TaskInfo.Builder info =
        shown.toBuilder()
            .setId(id)
            .setQueue(queue.name)
            .setState(state)
            .setPriority(priority)
            .setAttempt(attempt)
            .setResumed(isHeld(state) ? resumed : 0)
            .setCrashLooping(isHeld(state) && resumed > queue.settings.getMaxAttempts())
            .setOnCancelled(onCancelled)
            .clearWaitingFor()
            .addAllWaitingFor(awaited.stream().map(task -> task.id).toList())
            .clearPayload()
            .clearResult();
    if (state != CANCELLED) {
      info.setCancelRequested(cancelRequested);
    }
    if (isFinished(state)) {
      return (result == null ? info : info.setResult(result)).build();
    }
    info.setPayload(payload).clearLock().clearLocks().addAllLocks(listedLocks).clearHolder();
    if (!locks.isEmpty()) {
      info.setLock(locks.getFirst());
    }
    return (isHeld(state) ? info.setHolder(holder) : info).build();
  }

  @Override
  public String toString() {
    return "%s (%s in %s, priority %d, last holder '%s')"
        .formatted(id, state.name(), queue.name, priority, holder);
  }
}
