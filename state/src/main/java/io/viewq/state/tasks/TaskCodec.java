package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.state.former.FormerTask;
import org.jspecify.annotations.Nullable;

/**
 * A task's stored form. Its <em>place</em> says where it stands, and a {@link Run} holds that more
 * compactly. Its <em>details</em> are alike in a row, in a run and once it has finished. They begin
 * with a bit for each field that is there, so further fields need no new format.
 */
final class TaskCodec implements RowCodec<Task> {
  private static final int HAS_INLINE_PAYLOAD = 1;
  private static final int HAS_SEPARATE_PAYLOAD = 1 << 1;
  private static final int HAS_ATTEMPT = 1 << 2;
  private static final int HAS_HOLDER = 1 << 3;
  private static final int HAS_REPLY_TO = 1 << 4;
  private static final int HAS_REASON = 1 << 5;
  private static final int IS_CANCEL_REQUESTED = 1 << 6;
  private static final int HAS_PAYLOAD_HASH = 1 << 7;

  // Release 0.2.0 set the bit 1 << 8 for a lease that had been shortened. It is ignored.
  private static final int HAS_EVENT = 1 << 9;
  private static final int HAS_ENQUEUED_AT = 1 << 10;
  private static final int HAS_CLAIMED_AT = 1 << 11;
  private static final int HAS_ENTERED_AT = 1 << 12;
  private static final int HAS_OVERDUE_EVENT = 1 << 13;

  // These take a third byte.
  private static final int HAS_TAG = 1 << 14;
  private static final int HAS_UNCOUNTED_ATTEMPTS = 1 << 15;
  private static final int HAS_RESUMED = 1 << 16;
  private static final int IS_CRASH_LOOPING = 1 << 17;
  private static final int HAS_DEPENDANTS = 1 << 18;
  private static final int HAS_PREREQUISITES = 1 << 19;
  private static final int HAS_DIGEST = 1 << 20;

  // These take a fourth.
  private static final int HAS_WAITS = 1 << 21;
  private static final int HAS_FIRST_QUEUE = 1 << 22;
  private static final int HAS_STEPS_ALARM = 1 << 23;
  private static final int HAS_LOCKS = 1 << 24;
  private static final int SURVIVES_CANCELLED = 1 << 25;
  private static final int IS_BEHIND_CANCELLED = 1 << 26;
  private static final int ALL_BITS = (1 << 27) - 1;

  /** A lock's name, its handle and the two keys in that, without their texts. */
  private static final int LOCK_BYTES = 192;

  @Override
  public void write(Task task, RowWriter out) {
    out.unsigned(FormerTask.NOT_FORMER).unsigned(task.ticket).unsigned(task.dueMillis);
    writeUnranked(task, out);
  }

  @Override
  public Task read(Key key, RowReader in) {
    long first = in.unsigned();
    if (first != FormerTask.NOT_FORMER) {
      FormerTask former = FormerTask.readUnfinished(first, in);
      Task task = withFieldsOf(former, key);
      task.inlinePayload = former.content();
      return task;
    }
    long ticket = in.unsigned();
    long dueMillis = in.unsigned();
    Task task = readUnranked(key, in);
    task.ticket = ticket;
    task.dueMillis = dueMillis;
    return task;
  }

  /** Leaves out its ticket and its time, which a finished task does not need. */
  static void writeUnranked(Task task, RowWriter out) {
    out.name(task.queue).unsigned(task.state.getNumber()).signed(task.priority);
    writeDetails(task, out.optionalName(task.lock));
  }

  static Task readUnranked(Key key, RowReader in) {
    Task task = new Task(key, in.name());
    task.state = RowReader.present(TaskState.forNumber(in.unsignedInt()));
    task.priority = in.signed();
    task.lock = in.optionalName();
    readDetails(task, in);
    return task;
  }

  static void writeDetails(Task task, RowWriter out) {
    out.unsigned(
        (task.inlinePayload != null ? HAS_INLINE_PAYLOAD : 0)
            | (task.separatePayloadBytes != 0 ? HAS_SEPARATE_PAYLOAD : 0)
            | (task.attempt != 0 ? HAS_ATTEMPT : 0)
            | (task.holder != null ? HAS_HOLDER : 0)
            | (task.replyTo != null ? HAS_REPLY_TO : 0)
            | (task.reason != null ? HAS_REASON : 0)
            | (task.cancelRequested ? IS_CANCEL_REQUESTED : 0)
            | (task.payloadHash != 0 ? HAS_PAYLOAD_HASH : 0)
            | (task.lastEvent != 0 ? HAS_EVENT : 0)
            | (task.enqueuedAtMillis != 0 ? HAS_ENQUEUED_AT : 0)
            | (task.claimedAtMillis != 0 ? HAS_CLAIMED_AT : 0)
            | (task.enteredAtMillis != task.enqueuedAtMillis ? HAS_ENTERED_AT : 0)
            | (task.hasOverdueEvent ? HAS_OVERDUE_EVENT : 0)
            | (task.tag != null ? HAS_TAG : 0)
            | (task.uncountedAttempts != 0 ? HAS_UNCOUNTED_ATTEMPTS : 0)
            | (task.resumed != 0 ? HAS_RESUMED : 0)
            | (task.isCrashLooping ? IS_CRASH_LOOPING : 0)
            | (task.dependants != 0 ? HAS_DEPENDANTS : 0)
            | (task.prerequisites != null ? HAS_PREREQUISITES : 0)
            | (task.digest != RepeatCheck.NO_DIGEST ? HAS_DIGEST : 0)
            | (task.waits != null ? HAS_WAITS : 0)
            | (task.firstQueue != null ? HAS_FIRST_QUEUE : 0)
            | (task.stepsAlarm != null ? HAS_STEPS_ALARM : 0)
            | (task.locks != null ? HAS_LOCKS : 0)
            | (task.survivesCancelled ? SURVIVES_CANCELLED : 0)
            | (task.isBehindCancelled ? IS_BEHIND_CANCELLED : 0));
    if (task.inlinePayload != null) {
      out.bytes(task.inlinePayload);
    }
    writeUnlessZero(task.payloadNumber, out);
    writeUnlessZero(task.separatePayloadBytes, out);
    writeUnlessZero(task.attempt, out);
    writeIfPresent(task.holder, out);
    writeIfPresent(task.replyTo, out);
    writeIfPresent(task.reason, out);
    if (task.payloadHash != 0) {
      out.fixed(task.payloadHash);
    }
    writeUnlessZero(task.lastEvent, out);
    writeUnlessZero(task.enqueuedAtMillis, out);
    if (task.claimedAtMillis != 0) {
      out.signed(task.claimedAtMillis - task.enqueuedAtMillis);
    }
    if (task.enteredAtMillis != task.enqueuedAtMillis) {
      out.signed(task.enteredAtMillis - Math.max(task.enqueuedAtMillis, task.claimedAtMillis));
    }
    writeIfPresent(task.tag, out);
    writeUnlessZero(task.uncountedAttempts, out);
    writeUnlessZero(task.resumed, out);
    writeUnlessZero(task.dependants, out);
    if (task.prerequisites != null) {
      task.prerequisites.write(out);
    }
    if (task.digest != RepeatCheck.NO_DIGEST) {
      out.fixedInt(task.digest);
    }
    if (task.waits != null) {
      task.waits.write(out);
    }
    writeIfPresent(task.firstQueue, out);
    if (task.stepsAlarm != null) {
      out.unsigned(task.stepsAlarm.value()).unsigned(task.stepsAlarm.ticket());
    }
    if (task.locks != null) {
      task.locks.write(out);
    }
  }

  static void readDetails(Task task, RowReader in) {
    int bits = in.upTo(ALL_BITS);
    task.inlinePayload = (bits & HAS_INLINE_PAYLOAD) == 0 ? null : in.bytes();
    task.payloadNumber = (bits & HAS_SEPARATE_PAYLOAD) == 0 ? 0 : in.unsigned();
    task.separatePayloadBytes = (bits & HAS_SEPARATE_PAYLOAD) == 0 ? 0 : in.unsignedInt();
    task.attempt = (bits & HAS_ATTEMPT) == 0 ? 0 : in.unsignedInt();
    task.holder = (bits & HAS_HOLDER) == 0 ? null : in.name();
    task.replyTo = (bits & HAS_REPLY_TO) == 0 ? null : in.text();
    task.reason = (bits & HAS_REASON) == 0 ? null : in.text();
    task.cancelRequested = (bits & IS_CANCEL_REQUESTED) != 0;
    task.payloadHash = (bits & HAS_PAYLOAD_HASH) == 0 ? 0 : in.fixed();
    task.lastEvent = (bits & HAS_EVENT) == 0 ? 0 : in.unsigned();
    task.enqueuedAtMillis = (bits & HAS_ENQUEUED_AT) == 0 ? 0 : in.unsigned();
    task.claimedAtMillis = (bits & HAS_CLAIMED_AT) == 0 ? 0 : task.enqueuedAtMillis + in.signed();
    task.enteredAtMillis =
        (bits & HAS_ENTERED_AT) == 0
            ? task.enqueuedAtMillis
            : Math.max(task.enqueuedAtMillis, task.claimedAtMillis) + in.signed();
    task.hasOverdueEvent = (bits & HAS_OVERDUE_EVENT) != 0;
    task.tag = (bits & HAS_TAG) == 0 ? null : in.name();

    task.uncountedAttempts = (bits & HAS_UNCOUNTED_ATTEMPTS) == 0 ? 0 : in.unsignedInt();
    task.resumed = (bits & HAS_RESUMED) == 0 ? 0 : in.unsignedInt();
    task.isCrashLooping = (bits & IS_CRASH_LOOPING) != 0;
    task.survivesCancelled = (bits & SURVIVES_CANCELLED) != 0;
    task.isBehindCancelled = (bits & IS_BEHIND_CANCELLED) != 0;
    task.dependants = (bits & HAS_DEPENDANTS) == 0 ? 0 : in.unsigned();
    task.prerequisites = (bits & HAS_PREREQUISITES) == 0 ? null : Prerequisites.read(in);
    task.digest = (bits & HAS_DIGEST) == 0 ? RepeatCheck.NO_DIGEST : in.fixedInt();
    task.waits = (bits & HAS_WAITS) == 0 ? null : EnqueuedWaits.read(in);
    task.firstQueue = (bits & HAS_FIRST_QUEUE) == 0 ? null : in.text();
    task.stepsAlarm = (bits & HAS_STEPS_ALARM) == 0 ? null : Rank.of(in.unsigned(), in.unsigned());
    task.locks = (bits & HAS_LOCKS) == 0 ? null : TaskLocks.read(task.lock, in);
  }

  /** Leaves out the payload or result. */
  static Task withFieldsOf(FormerTask former, Key key) {
    Task task = new Task(key, Name.of(former.queue()));
    task.state = former.state();
    task.ticket = former.ticket();
    task.priority = former.priority();
    task.dueMillis = former.dueMillis();
    task.attempt = former.attempt();
    task.cancelRequested = former.cancelRequested();
    task.lock = Name.ofOptional(former.lock());
    task.replyTo = former.replyTo();
    task.holder = Name.ofOptional(former.holder());
    task.reason = former.reason();
    return task;
  }

  @Override
  public int heapBytes(Task task) {
    int options =
        (task.lock == null ? 0 : heapBytesOfLock(task, task.lock))
            + (task.locks == null ? 0 : heapBytes(task, task.locks))
            + heapBytes(task.replyTo)
            + heapBytes(task.reason)
            + (task.tag == null ? 0 : 48 + task.tag.length())
            + heapBytes(task.firstQueue)
            + (task.waits == null ? 0 : task.waits.heapBytes())
            + (task.stepsAlarm == null ? 0 : 48)
            + (task.prerequisites == null ? 0 : task.prerequisites.heapBytes());
    int payload = task.inlinePayload == null ? 0 : task.inlinePayload.size();
    // A task that was read from the store shares no name, and has two again in its queue's key.
    int names =
        2 * (task.zone.length() + task.queue.length())
            + (task.holder == null ? 0 : task.holder.length());
    return 280 + names + options + payload;
  }

  private static int heapBytesOfLock(Task task, Name lock) {
    return LOCK_BYTES + 2 * task.zone.length() + 3 * lock.length();
  }

  private static int heapBytes(Task task, TaskLocks locks) {
    int bytes = 96;
    for (Name lock : locks.names) {
      bytes += heapBytesOfLock(task, lock);
    }
    return bytes;
  }

  private static int heapBytes(@Nullable String text) {
    return text == null ? 0 : 44 + text.length();
  }

  private static void writeUnlessZero(long number, RowWriter out) {
    if (number != 0) {
      out.unsigned(number);
    }
  }

  private static void writeIfPresent(@Nullable String text, RowWriter out) {
    if (text != null) {
      out.text(text);
    }
  }

  private static void writeIfPresent(@Nullable Name name, RowWriter out) {
    if (name != null) {
      out.name(name);
    }
  }
}
