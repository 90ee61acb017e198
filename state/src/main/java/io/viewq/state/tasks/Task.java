package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCodec;
import io.viewq.rows.Slot;
import io.viewq.state.events.EventSubject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An unfinished task's row. Once the task is on the board, only {@link Lifecycle} changes it. */
final class Task extends Slot implements EventSubject {
  static final RowCodec<Task> CODEC = new TaskCodec();

  Name zone;
  Name queue;

  /** The one that it last entered. {@link States} knows whether a timer has ended it. */
  TaskState state = TaskState.READY;

  long priority;
  int attempt;
  boolean cancelRequested;

  /** Those of its attempts that count towards neither {@code max_attempts} nor the backoff. */
  int uncountedAttempts;

  /** How many sessions its holder has opened while holding it. */
  int resumed;

  /** Whether that has passed its queue's {@code max_attempts}. */
  boolean isCrashLooping;

  @Nullable Name tag;

  /** The number of the index of the tasks that wait for it, or 0 if none ever has. */
  long dependants;

  /** Null unless it is blocked. */
  @Nullable Prerequisites prerequisites;

  /** Whether it goes on when one of those is cancelled. This stays once it has finished. */
  boolean survivesCancelled;

  /** Tells when the task entered its state. While it is held, see {@link Ledger#tokenOf}. */
  long ticket;

  /** When a waiting task became or will become ready, or a held one overdue; otherwise 0. */
  long dueMillis;

  /** Its only lock, or the first of its {@link #locks}. */
  @Nullable Name lock;

  /** Null unless it was given a list of locks. */
  @Nullable TaskLocks locks;

  @Nullable String replyTo;
  @Nullable Name holder;
  @Nullable String reason;

  /** Null if the payload has a row of its own. */
  @Nullable ByteString inlinePayload;

  /** The number and size of a payload that has a row of its own; 0 if release 0.1.0 stored that. */
  long payloadNumber;

  int separatePayloadBytes;

  /**
   * The hash of a large payload's meaning, or 0 if it was stored without: see {@link
   * PayloadComparison}.
   */
  long payloadHash;

  // What the RepeatCheck needs beside the other fields. All three stay once the task has finished.
  int digest = RepeatCheck.NO_DIGEST;
  @Nullable EnqueuedWaits waits;

  /** The queue that it was enqueued into, if it is in another now. */
  @Nullable String firstQueue;

  /** Null unless it has finished {@link EarlierSteps}. */
  @Nullable Rank stepsAlarm;

  /** Whether a walk of {@link EarlierSteps} has come to it through a cancelled task. */
  boolean isBehindCancelled;

  // By the WallClock. Each is 0 unless it applies and release 0.3.0 or a later one has seen it.
  long enqueuedAtMillis;
  long claimedAtMillis;

  /** When it last began to wait, became overdue, died or finished. */
  long enteredAtMillis;

  /** The number of its last event, or 0. Each event leads to the one before. */
  long lastEvent;

  /** Whether {@link OverdueEvents} has recorded the end of its present lease. */
  boolean hasOverdueEvent;

  /** Not stored: where it is among the {@link FreshClaims}. */
  int freshPlace = FreshClaims.NOWHERE;

  /**
   * Not stored: it has left a run only to be unfiled, so it is counted as offered, but in no index.
   */
  boolean isUnlisted;

  /** Not stored: see {@link Locks#of}. */
  Locks.@Nullable Lock lockHandle;

  /** The key of the queue that it is filed under, unless that has not been needed yet. */
  private @Nullable Key queueKey;

  /** Makes a new task in that queue. */
  Task(Key key, TaskQueue home) {
    super(key);
    this.zone = home.zone;
    this.queue = home.name;
    this.queueKey = home.key;
  }

  /** Begins a task that is read from the store. */
  Task(Key key, Name queue) {
    this(key, key.fields().name(), queue);
  }

  Task(Key key, Name zone, Name queue) {
    super(key);
    this.zone = zone;
    this.queue = queue;
  }

  String id() {
    return key.fields().skipText().text();
  }

  @Override
  public Key key() {
    return key;
  }

  @Override
  public Name zone() {
    return zone;
  }

  @Override
  public Name queue() {
    return queue;
  }

  @Override
  public int attempt() {
    return attempt;
  }

  @Override
  public @Nullable Name holder() {
    return holder;
  }

  @Override
  public @Nullable Name lock() {
    return lock;
  }

  @Override
  public List<Name> listedLocks() {
    return locks == null ? List.of() : locks.names;
  }

  List<Name> allLocks() {
    return locks == null && lock != null ? List.of(lock) : listedLocks();
  }

  boolean hasSeveralLocks() {
    return locks != null && locks.names.size() > 1;
  }

  @Override
  public @Nullable Name tag() {
    return tag;
  }

  @Override
  public long lastEvent() {
    return lastEvent;
  }

  @Override
  protected long touch() {
    return super.touch()
        + key.length()
        + ticket
        + lastEvent
        + (holder == null ? 0 : 1)
        + (queueKey == null ? 0 : 1);
  }

  Key queueKey() {
    if (queueKey == null) {
      queueKey = Keys.queue(zone, queue);
    }
    return queueKey;
  }

  /** Takes the queue's own names and key, so that all its cached tasks share one copy of them. */
  void join(TaskQueue home) {
    zone = home.zone;
    queue = home.name;
    queueKey = home.key;
  }

  /** Whether it has any of the fields whose size can change. */
  boolean hasVaryingParts() {
    return reason != null || firstQueue != null || waits != null || stepsAlarm != null;
  }

  /** Whether it is ready or delayed. */
  boolean isWaiting() {
    return state == TaskState.READY || state == TaskState.DELAYED;
  }

  boolean isFinished() {
    return state == TaskState.COMPLETED || state == TaskState.CANCELLED;
  }

  /** Returns its place in claim order while it is waiting. */
  Rank claimRank() {
    return new Rank(0, priority, dueMillis, ticket);
  }

  IndexEntry offer() {
    return new IndexEntry(claimRank(), key);
  }

  /** Leaves only what is remembered of a finished task. */
  void end(TaskState last) {
    state = last;
    inlinePayload = null;
    payloadNumber = 0;
    separatePayloadBytes = 0;
    payloadHash = 0;
    replyTo = null;
    uncountedAttempts = 0;
    dependants = 0;
    prerequisites = null;
    isBehindCancelled = false;
  }

  int countedAttempts() {
    return attempt - uncountedAttempts;
  }

  boolean isHeld() {
    return holder != null;
  }

  /** Returns what tells this claim, or this death, from all others of its id. Otherwise 0. */
  long episode() {
    return isWaiting() ? 0 : ticket;
  }

  /** Returns the row as users see tasks, without its payload. */
  TaskInfo.Builder describe() {
    TaskInfo.Builder info =
        TaskInfo.newBuilder()
            .setId(id())
            .setQueue(queue.text())
            .setState(state)
            .setPriority(priority)
            .setAttempt(attempt)
            .setResumed(resumed)
            .setCrashLooping(isCrashLooping)
            .setCancelRequested(cancelRequested);
    if (lock != null) {
      info.setLock(lock.text());
      listedLocks().forEach(name -> info.addLocks(name.text()));
    }
    if (tag != null) {
      info.setTag(tag.text());
    }
    if (prerequisites != null) {
      prerequisites.tasks().forEach(task -> info.addWaitingFor(task.id()));
    }
    if (survivesCancelled) {
      info.setOnCancelled(OnCancelled.CONTINUE);
    }
    if (holder != null) {
      info.setHolder(holder.text());
    }
    if (reason != null) {
      info.setReason(reason);
    }
    if (enqueuedAtMillis != 0) {
      info.setEnqueuedAtMs(enqueuedAtMillis);
    }
    if (claimedAtMillis != 0) {
      info.setClaimedAtMs(claimedAtMillis);
    }
    if (enteredAtMillis != 0 && isFinished()) {
      info.setFinishedAtMs(enteredAtMillis);
    }
    return info;
  }
}
