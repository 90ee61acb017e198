package io.viewq.state.tasks;

import com.google.protobuf.CodedOutputStream;
import io.viewq.protocol.Limits;
import io.viewq.rows.Changes;
import io.viewq.rows.DiskRoom;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sums up what the unfinished tasks will leave on the disk: their further events, their records as
 * finished tasks, and their replies. That stays for hours, so the disk keeps room for all of it.
 *
 * <p>It sums their large payloads too, which the store cannot do for one group.
 *
 * <p>No result depends on the sum. Releases before 0.4.0 ignore its row, so the tasks that they
 * have stored or changed count without their names, and were promised no room.
 */
public final class FinishingSpace {
  /** Each task has room for a result or a reason of this size. */
  public static final int SLIGHT_TEXT_BYTES = Limits.SLIGHT_TEXT_BYTES;

  /**
   * Times, numbers, the names that events share and the entry in a hash index, and a slight text in
   * both an event and the finished task.
   */
  private static final int FIXED_BYTES = 128 + 2 * SLIGHT_TEXT_BYTES;

  /** A reply is a task too, with a made-up id, one more event, and the result in its payload. */
  private static final int REPLY_BYTES = FIXED_BYTES + 128 + SLIGHT_TEXT_BYTES;

  private final Store store;
  private final Ledger ledger;

  /** The tasks that were enqueued from this time on have been measured. */
  private long measuredSinceMillis = Long.MAX_VALUE;

  private long measuredTasks;
  private long measuredBytes;
  private long payloadBytes;
  private long tasks;

  /** Those of them that a split has given to another group. They will leave nothing here. */
  private long splitOffTasks;

  private byte @Nullable [] written;

  FinishingSpace(Store store, Ledger ledger, long tasks) {
    this.store = store;
    this.ledger = ledger;
    this.tasks = tasks;
    written = store.get(Table.ROWS, Keys.FINISHING_SPACE.bytes());
    if (written != null) {
      RowReader in = new RowReader(written);
      boolean isCurrent = in.unsigned() == ledger.lastTicket() && in.signed() == tasks;
      if (isCurrent) {
        measuredSinceMillis = in.signed();
        measuredTasks = in.unsigned();
        measuredBytes = in.signed();
        payloadBytes = in.signed();
      }
    }
    report();
  }

  /** The task must have its time of enqueueing, if it is to get one. */
  void add(Task task) {
    if (measuredTasks == 0 && task.enqueuedAtMillis != 0) {
      measuredSinceMillis = task.enqueuedAtMillis;
      measuredBytes = 0;
      payloadBytes = 0;
    }
    count(task, 1);
  }

  void remove(Task task) {
    count(task, -1);
    if (measuredTasks == 0) {
      measuredSinceMillis = Long.MAX_VALUE;
    }
  }

  /** Gives an unfinished task more to remember. */
  void setWaits(Task task, EnqueuedWaits waits) {
    count(task, -1);
    task.waits = waits;
    count(task, 1);
  }

  void leaveOut(long splitOffTasks) {
    this.splitOffTasks = splitOffTasks;
    report();
  }

  void writeBack(Changes changes) {
    byte[] row =
        measuredTasks == 0
            ? null
            : new RowWriter()
                .unsigned(ledger.lastTicket())
                .signed(tasks)
                .signed(measuredSinceMillis)
                .unsigned(measuredTasks)
                .signed(measuredBytes)
                .signed(payloadBytes)
                .finish();
    if (row == null && written != null) {
      changes.delete(Table.ROWS, Keys.FINISHING_SPACE.bytes());
    } else if (row != null && !Arrays.equals(row, written)) {
      changes.put(Table.ROWS, Keys.FINISHING_SPACE.bytes(), row);
    }
    written = row;
  }

  private void count(Task task, int sign) {
    tasks += sign;
    if (task.enqueuedAtMillis >= measuredSinceMillis) {
      measuredTasks += sign;
      measuredBytes += sign * bytesOf(task);
      payloadBytes += (long) sign * task.separatePayloadBytes;
    }
    report();
  }

  private void report() {
    store.noteFinishingBytes(ownPartOf(measuredBytes + FIXED_BYTES * (tasks - measuredTasks)));
    store.notePromisedBytes(ownPartOf(measuredBytes));
    store.notePayloadBytes(Math.max(0, payloadBytes));
  }

  /** It takes all tasks to be alike, so the parts of a split's two sides add up to the whole. */
  private long ownPartOf(long bytes) {
    return Math.max(
        0, splitOffTasks == 0 ? bytes : bytes / Math.max(1, tasks) * (tasks - splitOffTasks));
  }

  /** It goes only by what cannot change unseen, so that the task takes away what it added. */
  private static long bytesOf(Task task) {
    int nameBytes =
        task.key.length() + bytesOf(task.lock) + bytesOf(task.tag) + bytesOf(task.replyTo);
    if (task.locks != null) {
      nameBytes += task.locks.names.stream().skip(1).mapToInt(FinishingSpace::bytesOf).sum();
    }
    int replyBytes = task.replyTo == null ? 0 : REPLY_BYTES + task.key.length();
    return FIXED_BYTES
        + (long) DiskRoom.COPIES_OF_NAMES * nameBytes
        + replyBytes
        + bytesOf(task.waits);
  }

  /** Those that are not all known came to the task without {@link #setWaits}. */
  private static int bytesOf(@Nullable EnqueuedWaits waits) {
    int bytes = 0;
    if (waits != null && waits.areAllKnown()) {
      for (String id : waits.after()) {
        bytes += bytesOf(id);
      }
      for (String id : waits.added()) {
        bytes += bytesOf(id);
      }
    }
    return bytes;
  }

  private static int bytesOf(@Nullable Name name) {
    return name == null ? 0 : RowWriter.sizeOf(name.length()) + name.length();
  }

  private static int bytesOf(@Nullable String name) {
    return name == null ? 0 : CodedOutputStream.computeStringSizeNoTag(name);
  }
}
