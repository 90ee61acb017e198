package io.viewq.dispatch.tasks;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import org.jspecify.annotations.Nullable;

/** An unfinished task's row. Once the task is on the board, only {@link Lifecycle} changes it. */
final class Task {
  static final RowCodec<Task> CODEC = new Codec();

  final Key key;

  String zone;
  String queue;

  /** The one that it last entered. {@link States} knows whether a timer has ended it. */
  TaskState state = TaskState.READY;

  long priority;
  int attempt;
  boolean cancelRequested;

  /** The token while the task is held; otherwise it tells when the task entered its state. */
  long ticket;

  /** When a waiting task became or will become ready, or a held one overdue; otherwise 0. */
  long dueMillis;

  @Nullable String lock;
  @Nullable String replyTo;
  @Nullable String holder;
  @Nullable String reason;

  /** Null if the payload has a row of its own. */
  @Nullable ByteString inlinePayload;

  /** The size of a payload that has a row of its own; 0 in rows that release 0.1.0 wrote. */
  int separatePayloadBytes;

  /** Not stored, and null once the claim is in the indexes. */
  FreshClaims.@Nullable Entry freshClaim;

  /** The key of the queue that it is filed under, unless that has not been needed yet. */
  private @Nullable Key queueKey;

  /** Makes a new task in that queue. */
  Task(Key key, TaskQueue home) {
    this.key = key;
    this.zone = home.zone;
    this.queue = home.name;
    this.queueKey = home.key;
  }

  /** Begins a task that is read from the store. */
  Task(Key key, String queue) {
    this.key = key;
    this.zone = key.fields().text();
    this.queue = queue;
  }

  String id() {
    return key.fields().skipText().text();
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

  /** Whether it is ready or delayed. */
  boolean isWaiting() {
    return state == TaskState.READY || state == TaskState.DELAYED;
  }

  /** Returns its place in claim order while it is waiting. */
  Rank claimRank() {
    return new Rank(0, priority, dueMillis, ticket);
  }

  IndexEntry offer() {
    return new IndexEntry(claimRank(), key);
  }

  boolean isHeld() {
    return holder != null;
  }

  boolean isHeldWith(long token) {
    return isHeld() && ticket == token;
  }

  /** Returns the row as users see tasks, without its payload. */
  TaskInfo.Builder describe() {
    TaskInfo.Builder info =
        TaskInfo.newBuilder()
            .setId(id())
            .setQueue(queue)
            .setState(state)
            .setPriority(priority)
            .setAttempt(attempt)
            .setCancelRequested(cancelRequested);
    if (lock != null) {
      info.setLock(lock);
    }
    if (holder != null) {
      info.setHolder(holder);
    }
    if (reason != null) {
      info.setReason(reason);
    }
    return info;
  }

  /** A row begins with the state, and a bit for each group of fields that most tasks do without. */
  private static final class Codec implements RowCodec<Task> {
    private static final int STATE = 0b111;
    private static final int HAS_PRIORITY = 1 << 3;
    private static final int HAS_DUE_TIME = 1 << 4;
    private static final int HAS_OPTIONS = 1 << 5;
    private static final int HAS_HISTORY = 1 << 6;
    private static final int HAS_PAYLOAD_SIZE = 1 << 7;

    @Override
    public void write(Task task, RowWriter out) {
      boolean hasOptions = task.lock != null || task.replyTo != null;
      boolean hasHistory =
          task.attempt > 0 || task.cancelRequested || task.holder != null || task.reason != null;
      out.unsigned(
              task.state.getNumber()
                  | (task.priority != 0 ? HAS_PRIORITY : 0)
                  | (task.dueMillis != 0 ? HAS_DUE_TIME : 0)
                  | (hasOptions ? HAS_OPTIONS : 0)
                  | (hasHistory ? HAS_HISTORY : 0)
                  | (task.separatePayloadBytes != 0 ? HAS_PAYLOAD_SIZE : 0))
          .text(task.queue)
          .unsigned(task.ticket)
          .optionalBytes(task.inlinePayload);
      if (task.priority != 0) {
        out.signed(task.priority);
      }
      if (task.dueMillis != 0) {
        out.unsigned(task.dueMillis);
      }
      if (hasOptions) {
        out.optionalText(task.lock).optionalText(task.replyTo);
      }
      if (hasHistory) {
        out.unsigned(task.attempt).flag(task.cancelRequested);
        out.optionalText(task.holder).optionalText(task.reason);
      }
      if (task.separatePayloadBytes != 0) {
        out.unsigned(task.separatePayloadBytes);
      }
    }

    @Override
    public Task read(Key key, RowReader in) {
      int bits = in.unsignedInt();
      Task task = new Task(key, in.text());
      task.state = RowReader.present(TaskState.forNumber(bits & STATE));
      task.ticket = in.unsigned();
      task.inlinePayload = in.optionalBytes();
      task.priority = (bits & HAS_PRIORITY) == 0 ? 0 : in.signed();
      task.dueMillis = (bits & HAS_DUE_TIME) == 0 ? 0 : in.unsigned();
      if ((bits & HAS_OPTIONS) != 0) {
        task.lock = in.optionalText();
        task.replyTo = in.optionalText();
      }
      if ((bits & HAS_HISTORY) != 0) {
        task.attempt = in.unsignedInt();
        task.cancelRequested = in.flag();
        task.holder = in.optionalText();
        task.reason = in.optionalText();
      }
      task.separatePayloadBytes = (bits & HAS_PAYLOAD_SIZE) == 0 ? 0 : in.unsignedInt();
      return task;
    }

    @Override
    public int heapBytes(Task task) {
      int options = heapBytes(task.lock) + heapBytes(task.replyTo) + heapBytes(task.reason);
      int payload = task.inlinePayload == null ? 0 : task.inlinePayload.size();
      // The other names are mostly shared.
      return 200 + options + payload;
    }

    private static int heapBytes(@Nullable String text) {
      return text == null ? 0 : 44 + text.length();
    }
  }
}
