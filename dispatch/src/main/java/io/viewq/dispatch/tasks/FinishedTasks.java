package io.viewq.dispatch.tasks;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.store.Table;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskInfo;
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

  private record Row(long forgetMillis, TaskInfo info) {}

  private final RowCache.Rows<Row> rows;
  private final Ledger ledger;
  private final long generationMillis;
  private boolean dropUnwritten;

  FinishedTasks(RowCache cache, Ledger ledger) {
    this.rows = cache.rows(Table.FINISHED, new Codec());
    this.ledger = ledger;
    this.generationMillis = ledger.keepFinishedMillis / GENERATIONS_PER_WINDOW + 1;
  }

  /** Remembers the task by a description that lacks its id, which the key has. */
  void add(Task task, TaskInfo info, long nowMillis) {
    long generation = nowMillis / generationMillis;
    if (isEmpty()) {
      ledger.oldestGeneration = generation;
    }
    ledger.newestGeneration = generation;
    Row row = new Row(Deadlines.after(nowMillis, ledger.keepFinishedMillis), info);
    rows.put(Keys.finished(generation, task.zone, task.id), row);
  }

  @Nullable TaskInfo find(String zone, String id, long nowMillis) {
    long oldest = Math.max(ledger.oldestGeneration, oldestNeeded(nowMillis));
    for (long generation = ledger.newestGeneration; generation >= oldest; generation--) {
      Row row = rows.peek(Keys.finished(generation, zone, id));
      if (row != null) {
        return nowMillis < row.forgetMillis() ? row.info().toBuilder().setId(id).build() : null;
      }
    }
    return null;
  }

  TaskInfo require(String zone, String id, long nowMillis) throws Refusal {
    TaskInfo info = find(zone, id, nowMillis);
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

  private long oldestNeeded(long nowMillis) {
    return Math.floorDiv(nowMillis - ledger.keepFinishedMillis, generationMillis);
  }

  private static final class Codec implements RowCodec<Row> {
    @Override
    public void write(Row row, RowWriter out) {
      out.unsigned(row.forgetMillis()).bytes(row.info().toByteString());
    }

    @Override
    public Row read(Key key, RowReader in) {
      try {
        return new Row(in.unsigned(), TaskInfo.parseFrom(in.bytes()));
      } catch (InvalidProtocolBufferException e) {
        throw new Invariant.Violation("the finished task " + key + " is malformed: " + e);
      }
    }

    @Override
    public int heapBytes(Row row) {
      return 192 + row.info().getSerializedSize();
    }
  }
}
