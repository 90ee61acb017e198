package io.viewq.dispatch.tasks;

import com.google.protobuf.ByteString;
import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.EncodedRows;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.store.Rows;
import io.viewq.dispatch.store.Table;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers completed and cancelled tasks for the keep-finished time.
 *
 * <p>Rows are keyed first by generation, a span of group time, so that one range deletion drops
 * millions. Each row also has its own deadline, so answers never depend on when that happens.
 */
final class FinishedTasks {
  /** With n, a miss costs up to n + 1 look-ups, and the disk holds up to 1/n more than it must. */
  private static final int GENERATIONS_PER_WINDOW = 2;

  /** A task that has reached its last state, and when it is forgotten. */
  private record Finished(
      long deadlineMillis, Task task, @Nullable ByteString result, boolean isResultApart) {}

  private final Rows<Finished> rows;

  /** Large results, which a refusal or a repeated id should not have to read. */
  private final Rows<byte[]> results;

  private final Ledger ledger;
  private final long generationMillis;
  private boolean dropUnwritten;

  FinishedTasks(RowCache cache, Ledger ledger) {
    this.rows = cache.rows(Table.FINISHED, new Codec());
    this.results = cache.rows(Table.FINISHED, new EncodedRows());
    this.ledger = ledger;
    this.generationMillis = ledger.keepFinishedMillis / GENERATIONS_PER_WINDOW + 1;
  }

  /** Remembers a task that has reached its last state. */
  void add(Task task, @Nullable ByteString result, long nowMillis) {
    long generation = nowMillis / generationMillis;
    if (isEmpty()) {
      ledger.oldestGeneration = generation;
    }
    ledger.newestGeneration = generation;
    long deadlineMillis = Deadlines.after(nowMillis, ledger.keepFinishedMillis);
    Key key = Keys.finished(generation, task.key);
    if (result != null && result.size() > LiveTasks.INLINE_PAYLOAD_BYTES) {
      results.pack(Keys.resultOf(key), result.toByteArray());
      rows.pack(key, new Finished(deadlineMillis, task, null, true));
    } else {
      rows.pack(key, new Finished(deadlineMillis, task, result, false));
    }
  }

  /** Leaves out a large result. */
  @Nullable TaskInfo find(Key task, long nowMillis) {
    return find(task, nowMillis, false);
  }

  @Nullable TaskState stateOf(Key task, long nowMillis) {
    TaskInfo info = find(task, nowMillis);
    return info == null ? null : info.getState();
  }

  /**
   * Whether it is sure that none is remembered. One that has only just been forgotten may count.
   */
  boolean lacksAll(List<Key> tasks, long nowMillis) {
    for (long generation = ledger.newestGeneration;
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
    return true;
  }

  TaskInfo require(String zone, String id, long nowMillis, boolean needsResult) throws Refusal {
    TaskInfo info = find(Keys.task(zone, id), nowMillis, needsResult);
    if (info == null) {
      throw Refusal.notFound();
    }
    return info;
  }

  long nextDropMillis() {
    return isEmpty()
        ? Long.MAX_VALUE
        : (ledger.oldestGeneration + 1) * generationMillis + ledger.keepFinishedMillis;
  }

  void dropExpired(long nowMillis) {
    if (nextDropMillis() <= nowMillis) {
      ledger.oldestGeneration = oldestNeeded(nowMillis);
      dropUnwritten = true;
    }
  }

  /** Must follow the cache's write-back, which may hold rows of the dropped generations. */
  void writeDrops(Changes changes) {
    if (dropUnwritten) {
      changes.deleteRange(
          Table.FINISHED,
          Keys.generationStart(0).bytes(),
          Keys.generationStart(ledger.oldestGeneration).bytes());
      dropUnwritten = false;
    }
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

  private @Nullable TaskInfo find(Key task, long nowMillis, boolean needsResult) {
    long oldest = oldestKept(nowMillis);
    for (long generation = ledger.newestGeneration; generation >= oldest; generation--) {
      Key key = Keys.finished(generation, task);
      Finished row = rows.peek(key);
      if (row != null) {
        return nowMillis < row.deadlineMillis() ? describe(key, row, needsResult) : null;
      }
    }
    return null;
  }

  private TaskInfo describe(Key key, Finished row, boolean needsResult) {
    TaskInfo.Builder info = row.task().describe();
    if (row.isResultApart() && needsResult) {
      info.setResult(ByteString.copyFrom(Linked.row(results.peek(Keys.resultOf(key)), key)));
    }
    return (row.result() == null ? info : info.setResult(row.result())).build();
  }

  private static final class Codec implements RowCodec<Finished> {
    @Override
    public void write(Finished row, RowWriter out) {
      Task task = row.task();
      out.unsigned(row.deadlineMillis())
          .text(task.queue)
          .unsigned(task.state.getNumber())
          .signed(task.priority)
          .unsigned(task.attempt)
          .flag(task.cancelRequested)
          .optionalText(task.lock)
          .optionalText(task.reason)
          .optionalBytes(row.result());
      if (row.isResultApart()) {
        out.flag(true);
      }
    }

    @Override
    public Finished read(Key key, RowReader in) {
      long deadlineMillis = in.unsigned();
      Key.Reader names = key.fields();
      names.number();
      Task task = new Task(Keys.task(names.text(), names.text()), in.text());
      task.state = RowReader.present(TaskState.forNumber(in.unsignedInt()));
      task.priority = in.signed();
      task.attempt = in.unsignedInt();
      task.cancelRequested = in.flag();
      task.lock = in.optionalText();
      task.reason = in.optionalText();
      return new Finished(deadlineMillis, task, in.optionalBytes(), in.hasMore() && in.flag());
    }

    @Override
    public int heapBytes(Finished row) {
      return Task.CODEC.heapBytes(row.task()) + (row.result() == null ? 0 : row.result().size());
    }
  }
}
