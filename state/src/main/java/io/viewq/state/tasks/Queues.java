package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.Rows;
import io.viewq.rows.SharedNames;
import io.viewq.rows.Table;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of queues. A queue exists from when it first gets a task or is configured, until it is
 * {@linkplain Forgetting forgotten}.
 */
final class Queues {
  final WatchedIndex idleAlarms;
  final WatchedIndex unrecordedOverdue;
  final ImportLabels labels;

  final ZoneTotals totals;

  /** Those of zones. */
  final SharedNames names = new SharedNames();

  private final Rows<TaskQueue> rows;
  private final Indexes indexes;
  private final Ledger ledger;

  Queues(RowCache cache, Indexes indexes, Ledger ledger) {
    this.rows =
        cache.rows(Table.ROWS, new TaskQueue.Codec(names)).carriedUnder(Keys.CARRIED_QUEUES);
    this.idleAlarms = new WatchedIndex(Keys.idleAlarms(), indexes);
    this.unrecordedOverdue = new WatchedIndex(Keys.unrecordedOverdue(), indexes);
    this.labels = new ImportLabels(cache);
    this.totals = new ZoneTotals(ledger);
    this.indexes = indexes;
    this.ledger = ledger;
  }

  /** Returns the key of the queue whose name is in that part of the array. It need not exist. */
  Key keyOf(Name zone, byte[] name, int from, int length) {
    return rows.keyOf(Keys.QUEUE, zone, name, from, length);
  }

  Key keyOf(Name zone, String name) {
    byte[] utf8 = name.getBytes(UTF_8);
    return keyOf(zone, utf8, 0, utf8.length);
  }

  @Nullable TaskQueue find(Key key) {
    return rows.get(key);
  }

  @Nullable TaskQueue find(String zone, String name) {
    return find(Keys.queue(zone, name));
  }

  /** Like {@link #find}, for reading only. */
  @Nullable TaskQueue peek(String zone, String name) {
    return rows.peek(Keys.queue(zone, name));
  }

  TaskQueue peek(Key key) {
    return Linked.row(rows.peek(key), key);
  }

  TaskQueue findOrCreate(Name zone, String name) {
    return findOrCreate(keyOf(zone, name));
  }

  TaskQueue findOrCreate(Key key) {
    TaskQueue queue = find(key);
    return queue != null ? queue : create(key);
  }

  private TaskQueue create(Key key) {
    TaskQueue queue = new TaskQueue(key, names, ledger.nextQueueNumber());
    rows.create(key, queue);
    indexes.add(Keys.queuesOf(queue.zone), Rank.ofTicket(queue.number), key);
    indexes.add(Keys.allQueues(), queue.rankAmongAll(), key);
    return queue;
  }

  /** Takes an idle queue, whose own indexes are all empty. */
  void delete(TaskQueue queue) {
    indexes.remove(Keys.queuesOf(queue.zone), Rank.ofTicket(queue.number));
    indexes.remove(Keys.allQueues(), queue.rankAmongAll());
    labels.forget(queue);
    rows.discard(queue.key);
  }

  /** Returns the queue of a task that is on the board. */
  @SuppressWarnings("ReferenceEquality")
  TaskQueue of(Task task) {
    Key key = task.queueKey();
    TaskQueue queue = get(key);
    if (key != queue.key) {
      task.join(queue);
    }
    return queue;
  }

  TaskQueue numbered(Name zone, long number) {
    Key index = Keys.queuesOf(zone);
    return get(Linked.row(indexes.ceiling(index, Rank.ofTicket(number)), index).target());
  }

  void changed(TaskQueue queue) {
    rows.changed(queue);
  }

  void addToCount(TaskQueue queue, TaskState state, long change) {
    queue.addToCount(state, change);
    changed(queue);
    totals.noteChange(queue, state, change);
    if (change != 0 && (state == TaskState.OVERDUE || state == TaskState.DEAD)) {
      noteStranded(queue, state, change);
    }
  }

  /** Returns the zones with that prefix that have queues, some of them twice. */
  Stream<String> zones(String prefix) {
    return indexes.zonesWithIndex(Keys.QUEUES_OF_ZONE, prefix);
  }

  /** Returns the zone's queues, for reading only. */
  Stream<TaskQueue> allOf(String zone, int limit) throws Refusal {
    List<IndexEntry> entries = indexes.list(Keys.queuesOf(Name.of(zone)), Rank.LOWEST, limit + 1);
    if (entries.size() > limit) {
      throw Refusal.tooManyQueues(limit);
    }
    return entries.stream().map(entry -> peek(entry.target()));
  }

  TaskQueue get(Key key) {
    return Linked.row(rows.get(key), key);
  }

  private void noteStranded(TaskQueue queue, TaskState state, long change) {
    Rank rank = queue.rankAmongAll();
    if (queue.count(state) == 0) {
      indexes.remove(Keys.queuesWith(state), rank);
    } else if (queue.count(state) == change) {
      indexes.add(Keys.queuesWith(state), rank, queue.key);
    }
  }
}
