package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of unfinished tasks, but for those in {@link Runs}, and all their large payloads. */
final class LiveTasks {
  /** Up to this size, rewriting a payload with its task costs less than a second row would. */
  static final int INLINE_PAYLOAD_BYTES = 1 << 10;

  private final Rows<Task> tasks;
  private final Rows<ByteString> payloads;
  private final Rows<ByteString> formerPayloads;
  private final Ledger ledger;
  private final FinishingSpace finishingSpace;

  LiveTasks(RowCache cache, Ledger ledger) {
    this.ledger = ledger;
    tasks =
        cache
            .countedRows(Table.ROWS, Task.CODEC, Keys.TASK_CENSUS)
            .carriedUnder(Keys.CARRIED_TASKS, (task, _) -> task.freshPlace != FreshClaims.NOWHERE);
    payloads = cache.rows(Table.PAYLOADS, new PayloadCodec());
    formerPayloads = cache.rows(Table.ROWS, new PayloadCodec());
    finishingSpace = new FinishingSpace(cache.store(), ledger, tasks.count() + ledger.tasksInRuns);
  }

  FinishingSpace finishingSpace() {
    return finishingSpace;
  }

  /** Returns the key for the id in that part of the array. A cached task's is its own. */
  Key keyOf(Name zone, byte[] id, int from, int length) {
    return tasks.keyOf(Keys.TASK, zone, id, from, length);
  }

  Key keyOf(Name zone, String id) {
    byte[] utf8 = id.getBytes(UTF_8);
    return keyOf(zone, utf8, 0, utf8.length);
  }

  int hashOf(Name zone, byte[] id, int from, int length) {
    return tasks.hashOf(Keys.TASK, zone, id, from, length);
  }

  long touch(int[] hashes, int count) {
    return tasks.touch(hashes, count);
  }

  @Nullable Task find(Key task) {
    return tasks.get(task);
  }

  /** Returns null unless the task is held with that token. */
  @Nullable Task findHeld(Key task, long token) {
    Task found = find(task);
    boolean isHeld = found != null && found.isHeld() && ledger.tokenOf(found) == token;
    return isHeld && !ledger.quarantine.isRenewingTokens() ? found : null;
  }

  /** Leaves the cache as it is. */
  @Nullable Task peek(Key task) {
    return tasks.peek(task);
  }

  boolean lacksAll(List<Key> keys) {
    return tasks.lacksAll(keys);
  }

  Task get(IndexEntry entry) {
    return Linked.row(tasks.get(entry.target()), entry.target());
  }

  /** Like {@link #get}, for reading only: a long listing must not flood the cache. */
  Task peek(IndexEntry entry) {
    return Linked.row(tasks.peek(entry.target()), entry.target());
  }

  boolean isCached(IndexEntry entry) {
    return isCached(entry.target());
  }

  boolean isCached(Key task) {
    return tasks.isCached(task);
  }

  void prefetch(List<IndexEntry> entries) {
    tasks.prefetch(entries.stream().map(IndexEntry::target).toList());
  }

  /** Gives a new task its payload. It must have its first ticket. */
  void attach(Task task, ByteString payload) {
    if (payload.size() <= INLINE_PAYLOAD_BYTES) {
      task.inlinePayload = payload;
    } else {
      task.separatePayloadBytes = payload.size();
      task.payloadNumber = task.ticket;
      payloads.create(keyOfPayload(task), payload);
    }
    finishingSpace.add(task);
  }

  /** A new task that waits among so many that it would not stay in the cache does not enter it. */
  void create(Task task, long among) {
    if (wouldOverflow(among, task)) {
      tasks.pack(task.key, task);
    } else {
      tasks.create(task.key, task);
    }
  }

  boolean wouldOverflow(long count, Task like) {
    return tasks.wouldOverflow(count, like.key, like);
  }

  /** Takes a task that comes from a run. Its payload's row, if any, has stayed here. */
  void addRow(Task task) {
    tasks.create(task.key, task);
  }

  void removeRow(Task task) {
    tasks.discard(task.key);
  }

  long count() {
    return tasks.count();
  }

  void changed(Task task) {
    if (task.hasVaryingParts()) {
      tasks.put(task.key, task);
    } else {
      tasks.changed(task);
    }
  }

  /** At the start, returns the tasks that were carried, which are the {@link FreshClaims}. */
  List<Task> cached() {
    return tasks.cachedKeys().stream().sorted().map(key -> Linked.row(find(key), key)).toList();
  }

  /** Must hear of each task that leaves the {@link FreshClaims} unchanged. */
  void noteSettled(Task task) {
    tasks.stopCarrying(task.key);
  }

  /** Makes the object the task's row again, after the cache may have dropped it. */
  void reinstate(Task task) {
    if (!task.isCached()) {
      Linked.row(tasks.get(task.key), task.key); // The census must hear that it is cached again.
    }
    changed(task);
  }

  void delete(Task task) {
    finishingSpace.remove(task);
    removeRow(task);
    if (task.inlinePayload == null) {
      rowsOfPayload(task).discardLarge(keyOfPayload(task));
    }
  }

  ByteString payload(Task task) {
    if (task.inlinePayload != null) {
      return task.inlinePayload;
    }
    Key key = keyOfPayload(task);
    return Linked.row(rowsOfPayload(task).peek(key), key);
  }

  private Rows<ByteString> rowsOfPayload(Task task) {
    return task.payloadNumber == 0 ? formerPayloads : payloads;
  }

  private static Key keyOfPayload(Task task) {
    return task.payloadNumber == 0
        ? Keys.formerPayload(task.zone.text(), task.id())
        : Keys.payload(task.payloadNumber);
  }

  private static final class PayloadCodec implements RowCodec<ByteString> {
    @Override
    public void write(ByteString payload, RowWriter out) {
      out.bytes(payload);
    }

    @Override
    public ByteString read(Key key, RowReader in) {
      return in.bytes();
    }

    @Override
    public int heapBytes(ByteString payload) {
      return 40 + payload.size();
    }
  }
}
