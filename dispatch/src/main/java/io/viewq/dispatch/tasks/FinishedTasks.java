package io.viewq.dispatch.tasks;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.EncodedRows;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.Rows;
import io.viewq.dispatch.store.Table;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers completed and cancelled tasks for the keep-finished time. Each has its own deadline, so
 * answers never depend on when its space is given back.
 *
 * <p>They are in the {@link Archive}. Two things have rows instead: the tasks that release 0.1.0
 * finished, and large results, which a refusal or a repeated id should not have to read. Those rows
 * are keyed first by generation, a span of time, so that one range deletion drops them.
 *
 * <p>Callers give group time, which stands still while the group is down. All stored times are on a
 * clock that adds the downtime since the first operation of {@link LogVersion#V5}. Until then the
 * two agree, so older entries keep their meaning and older tasks their deadlines.
 */
final class FinishedTasks {
  /** With n, a miss among the rows costs up to n + 1 look-ups. */
  private static final int GENERATIONS_PER_WINDOW = 2;

  private final Archive archive;
  private final Rows<byte[]> rows;
  private final Ledger ledger;
  private final long generationMillis;
  private boolean dropUnwritten;

  FinishedTasks(RowCache cache, Ledger ledger, long hashSalt) {
    this.archive = new Archive(cache, ledger, hashSalt);
    this.rows = cache.rows(Table.FINISHED, new EncodedRows());
    this.ledger = ledger;
    this.generationMillis = ledger.keepFinishedMillis / GENERATIONS_PER_WINDOW + 1;
  }

  /** Takes the group's whole downtime, which begins anew in a cluster that has been restored. */
  void noteDowntime(long millis) {
    if (ledger.countsDowntime) {
      ledger.countedDowntimeMillis += Math.max(0, millis - ledger.downtimeMillis);
    }
    ledger.downtimeMillis = millis;
  }

  /** Remembers a task that has reached its last state. */
  void add(Task task, @Nullable ByteString result, long groupMillis) {
    long nowMillis = clockAt(groupMillis);
    long generation = nowMillis / generationMillis;
    if (isEmpty()) {
      ledger.oldestGeneration = generation;
    }
    ledger.newestGeneration = generation;
    long deadlineMillis = Deadlines.after(nowMillis, ledger.keepFinishedMillis);
    FinishedTask finished = new FinishedTask(deadlineMillis, task, result, false);
    if (result != null && result.size() > LiveTasks.INLINE_PAYLOAD_BYTES) {
      finished = new FinishedTask(deadlineMillis, task, null, true);
      rows.pack(keyOfResult(finished), result.toByteArray());
    }
    archive.add(finished);
    archive.advanceTo(nowMillis);
  }

  /** Leaves out a large result. */
  @Nullable TaskInfo find(Key task, long groupMillis) {
    FinishedTask finished = lookUp(task, 0, groupMillis);
    return finished == null ? null : describe(finished, false);
  }

  /** May miss a task that had finished by the time of that ticket. */
  @Nullable TaskState stateOf(Key task, long sinceTicket, long groupMillis) {
    FinishedTask finished = lookUp(task, sinceTicket, groupMillis);
    return finished == null ? null : finished.task().state;
  }

  /**
   * Whether it is sure that none is remembered. One that has only just been forgotten may count.
   */
  boolean lacksAll(List<Key> tasks, long groupMillis) {
    long nowMillis = clockAt(groupMillis);
    for (long generation = ledger.newestFormerGeneration;
        generation >= oldestKept(nowMillis);
        generation--) {
      List<Key> keys = new ArrayList<>(tasks.size());
      for (Key task : tasks) {
        keys.add(Keys.finished(generation, task));
      }
      if (!rows.lacksAll(keys)) {
        return false;
      }
    }
    return tasks.stream().allMatch(task -> archive.find(task, 0) == null);
  }

  TaskInfo require(String zone, String id, long groupMillis, boolean needsResult) throws Refusal {
    FinishedTask finished = lookUp(Keys.task(zone, id), 0, groupMillis);
    if (finished == null) {
      throw Refusal.notFound();
    }
    return describe(finished, needsResult);
  }

  /** Returns a group time. */
  long nextDropMillis() {
    return isEmpty()
        ? Long.MAX_VALUE
        : (ledger.oldestGeneration + 1) * generationMillis
            + ledger.keepFinishedMillis
            - ledger.countedDowntimeMillis;
  }

  void dropExpired(long groupMillis) {
    long nowMillis = clockAt(groupMillis);
    archive.advanceTo(nowMillis);
    if (nextDropMillis() <= groupMillis) {
      ledger.oldestGeneration = oldestNeeded(nowMillis);
      dropUnwritten = true;
    }
  }

  /** Must come before each write-back of the cache. */
  void flush() {
    archive.flush();
  }

  /** Must follow each write-back of the cache, which may hold rows of the dropped generations. */
  void writeBack(Changes changes) {
    archive.writeBack(changes);
    if (dropUnwritten) {
      changes.deleteRange(
          Table.FINISHED,
          Keys.generationStart(0).bytes(),
          Keys.generationStart(ledger.oldestGeneration).bytes());
      dropUnwritten = false;
    }
  }

  private long clockAt(long groupMillis) {
    return groupMillis + ledger.countedDowntimeMillis;
  }

  private boolean isEmpty() {
    return ledger.oldestGeneration > ledger.newestGeneration;
  }

  private long oldestKept(long nowMillis) {
    return Math.max(ledger.oldestGeneration, oldestNeeded(nowMillis));
  }

  private long oldestNeeded(long nowMillis) {
    return Math.floorDiv(nowMillis - ledger.keepFinishedMillis, generationMillis);
  }

  private @Nullable FinishedTask lookUp(Key task, long sinceTicket, long groupMillis) {
    long nowMillis = clockAt(groupMillis);
    FinishedTask found = archive.find(task, sinceTicket);
    found = found != null ? found : newestFormer(task, nowMillis);
    return found != null && nowMillis < found.deadlineMillis() ? found : null;
  }

  private @Nullable FinishedTask newestFormer(Key task, long nowMillis) {
    long oldest = oldestKept(nowMillis);
    for (long generation = ledger.newestFormerGeneration; generation >= oldest; generation--) {
      byte[] row = rows.peek(Keys.finished(generation, task));
      if (row != null) {
        return FinishedTask.read(task, new RowReader(row));
      }
    }
    return null;
  }

  private TaskInfo describe(FinishedTask finished, boolean needsResult) {
    TaskInfo.Builder info = finished.task().describe();
    if (finished.isResultApart() && needsResult) {
      Key key = keyOfResult(finished);
      info.setResult(ByteString.copyFrom(Linked.row(rows.peek(key), key)));
    }
    return (finished.result() == null ? info : info.setResult(finished.result())).build();
  }

  private Key keyOfResult(FinishedTask finished) {
    long finishedMillis = finished.deadlineMillis() - Deadlines.after(0, ledger.keepFinishedMillis);
    return Keys.resultOf(Keys.finished(finishedMillis / generationMillis, finished.task().key));
  }
}
