package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.KeyMaker;
import io.viewq.rows.RowCache;
import io.viewq.rows.Rows;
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

  private final Rows<TaskQueue> rows;
  private final Indexes indexes;
  private final Ledger ledger;
  private final KeyMaker keys = new KeyMaker(Keys.QUEUE);

  Queues(RowCache cache, Indexes indexes, Ledger ledger) {
    this.rows = cache.rows(Table.ROWS, TaskQueue.CODEC).carriedUnder(Keys.CARRIED_QUEUES);
    this.idleAlarms = new WatchedIndex(Keys.idleAlarms(), indexes);
    this.unrecordedOverdue = new WatchedIndex(Keys.unrecordedOverdue(), indexes);
    this.labels = new ImportLabels(cache);
    this.totals = new ZoneTotals(ledger);
    this.indexes = indexes;
    this.ledger = ledger;
  }

  @Nullable TaskQueue find(String zone, String name) {
    return rows.get(keys.of(zone, name));
  }

  /** Like {@link #find}, for reading only. */
  @Nullable TaskQueue peek(String zone, String name) {
    return rows.peek(keys.of(zone, name));
  }

  TaskQueue peek(Key key) {
    return Linked.row(rows.peek(key), key);
  }

  TaskQueue findOrCreate(String zone, String name) {
    TaskQueue queue = find(zone, name);
    if (queue == null) {
      queue = new TaskQueue(zone, name, ledger.nextQueueNumber());
      rows.create(queue.key, queue);
      indexes.add(Keys.queuesOf(zone), Rank.ofTicket(queue.number), queue.key);
      indexes.add(Keys.allQueues(), ZoneOrder.rank(zone, queue.number), queue.key);
    }
    return queue;
  }

  /** Takes an idle queue, whose own indexes are all empty. */
  void delete(TaskQueue queue) {
    indexes.remove(Keys.queuesOf(queue.zone), Rank.ofTicket(queue.number));
    indexes.remove(Keys.allQueues(), ZoneOrder.rank(queue.zone, queue.number));
    labels.forget(queue);
    rows.discard(queue.key);
  }

  /** Returns the queue of a task that is on the board. */
  TaskQueue of(Task task) {
    return get(task.queueKey());
  }

  TaskQueue numbered(String zone, long number) {
    Key index = Keys.queuesOf(zone);
    return get(Linked.row(indexes.ceiling(index, Rank.ofTicket(number)), index).target());
  }

  void changed(TaskQueue queue) {
    rows.put(queue.key, queue);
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
    List<IndexEntry> entries = indexes.list(Keys.queuesOf(zone), Rank.LOWEST, limit + 1);
    if (entries.size() > limit) {
      throw Refusal.tooManyQueues(limit);
    }
    return entries.stream().map(entry -> peek(entry.target()));
  }

  TaskQueue get(Key key) {
    return Linked.row(rows.get(key), key);
  }

  private void noteStranded(TaskQueue queue, TaskState state, long change) {
    Rank rank = ZoneOrder.rank(queue.zone, queue.number);
    if (queue.count(state) == 0) {
      indexes.remove(Keys.queuesWith(state), rank);
    } else if (queue.count(state) == change) {
      indexes.add(Keys.queuesWith(state), rank, queue.key);
    }
  }
}
