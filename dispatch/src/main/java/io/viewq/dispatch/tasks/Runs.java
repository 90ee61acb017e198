package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import io.viewq.dispatch.store.Rows;
import io.viewq.dispatch.store.Table;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ready tasks of a deep backlog, stored in {@linkplain Run runs}. A row for each task would
 * make every claim a random read on every replica, and every payload cargo for compaction.
 *
 * <p>A write-back <em>gathers</em> the tasks that have become ready since the last. They leave the
 * rows and the index of offers, and only a small row by id still names their run. A task is
 * <em>taken out</em> again just before a claim reaches it, or a command names it. So nothing else
 * ever changes a task in a run, and each replica may gather as it likes: no answer depends on it.
 *
 * <p>Within a priority, a task that became ready later ranks later. So a queue's runs never
 * overlap, and its first run has the first of all their tasks.
 */
final class Runs {
  /** A task alone is cheaper in a row of its own. */
  private static final int FEWEST_TASKS = 2;

  /** The tasks of a shorter queue are claimed too soon to be worth it. */
  private static final int SHALLOWEST_QUEUE = 8;

  /** A backlog that takes no more than this part of the cache is left there. */
  private static final int CACHE_SHARE = 4;

  /** A run that has lost all but this part of its tasks by id is written again without them. */
  private static final int SPARSE_SHARE = 4;

  private record Stream(Key queue, long priority) {}

  private final Rows<Run> runs;

  /** For each run that has lost tasks, a bit for each of those. */
  private final Rows<Long> gaps;

  /** The number of each task's run. Claims and completions never read it. */
  private final Rows<Long> byId;

  private final Indexes indexes;
  private final LiveTasks live;
  private final Queues queues;
  private final Ledger ledger;

  /** Tasks that became ready up to this ticket have had their one chance to be gathered. */
  private long gatheredTicket;

  Runs(RowCache cache, Indexes indexes, LiveTasks live, Queues queues, Ledger ledger) {
    this.runs = cache.rows(Table.RUNS, Run.CODEC);
    this.gaps = cache.rows(Table.INDEXES, new NumberCodec());
    this.byId = cache.countedRows(Table.IDS, new NumberCodec(), Keys.ID_CENSUS);
    this.indexes = indexes;
    this.live = live;
    this.queues = queues;
    this.ledger = ledger;
    this.gatheredTicket = ledger.lastTicket();
  }

  long taskCount() {
    return byId.count();
  }

  /**
   * Whether the task, as it is now, is of the kind that a write-back gathers. One with a lock is
   * not, as its lane offers and withdraws it.
   */
  boolean suits(Task task) {
    return task.state == TaskState.READY && task.lock == null && task.ticket > gatheredTicket;
  }

  /** Must come just before each write-back. */
  void gather() {
    Map<Stream, List<Task>> streams = new LinkedHashMap<>();
    long backlog = CACHE_SHARE * (live.count() + taskCount());
    for (Task task : live.unwritten()) {
      if (suits(task) && live.wouldOverflow(backlog, task)) {
        Stream stream = new Stream(task.queueKey(), task.priority);
        streams.computeIfAbsent(stream, _ -> new ArrayList<>()).add(task);
      }
    }
    streams.forEach((stream, tasks) -> gather(queues.get(stream.queue()), tasks));
    gatheredTicket = ledger.lastTicket();
  }

  boolean lacksAll(List<Key> tasks) {
    return byId.lacksAll(tasks);
  }

  /** Returns a copy of the task for reading only, if it is in a run. */
  @Nullable Task peek(Key task) {
    Place place = placeOf(task);
    return place == null ? null : place.run.task(place.slotOf(task));
  }

  /** Gives the task a row and an offer again, if it is in a run. */
  @Nullable Task takeOut(Key task) {
    Place place = placeOf(task);
    if (place == null) {
      return null;
    }
    Task found = place.takeOut(place.slotOf(task));
    place.shrinkIfSparse();
    return found;
  }

  /**
   * Takes out the first task in the queue's runs, if it ranks before that offer or there is none.
   */
  @Nullable IndexEntry takeOutFirstBefore(TaskQueue queue, @Nullable IndexEntry offer) {
    IndexEntry first = taskCount() == 0 ? null : indexes.first(queue.runsIndex);
    if (first == null || (offer != null && offer.rank().value() < first.rank().value())) {
      return null;
    }
    Place place = new Place(first.target());
    int slot = place.next(0);
    if (offer != null && offer.rank().isBefore(place.run.rank(slot))) {
      return null;
    }
    if (slot == 0) {
      IndexEntry following = indexes.ceiling(queue.runsIndex, first.rank().next());
      runs.prefetch(following == null ? List.of() : List.of(following.target()));
    }
    return place.takeOut(slot).offer();
  }

  /** Returns up to {@code limit} of the queue's tasks at or above the rank, in claim order. */
  List<IndexEntry> list(TaskQueue queue, Rank from, int limit) {
    List<IndexEntry> found = new ArrayList<>();
    IndexEntry entry = taskCount() == 0 ? null : indexes.ceiling(queue.runsIndex, from);
    while (entry != null && found.size() < limit) {
      Place place = new Place(entry.target());
      Run run = place.run;
      for (int slot = place.next(0); slot < run.size(); slot = place.next(slot + 1)) {
        if (found.size() < limit && !run.rank(slot).isBefore(from)) {
          found.add(new IndexEntry(run.rank(slot), Keys.task(run.zone, run.id(slot))));
        }
      }
      entry = indexes.ceiling(queue.runsIndex, entry.rank().next());
    }
    return found;
  }

  private void gather(TaskQueue queue, List<Task> tasks) {
    if (queue.count(TaskState.READY) < SHALLOWEST_QUEUE) {
      return;
    }
    tasks.sort(Comparator.comparingLong(task -> task.ticket));
    for (List<Task> rest = tasks; rest.size() >= FEWEST_TASKS; ) {
      Run run = Run.ofFirst(rest);
      long number = ledger.nextPageNumber();
      for (Task task : rest.subList(0, run.size())) {
        indexes.remove(queue.offeredIndex, task.claimRank());
        live.removeRow(task);
        byId.pack(Keys.byId(task.key), number);
      }
      Key key = Keys.run(number);
      runs.putAway(key, run);
      indexes.add(queue.runsIndex, run.end, key);
      rest = rest.subList(run.size(), rest.size());
    }
  }

  private @Nullable Place placeOf(Key task) {
    Long number = taskCount() == 0 ? null : byId.peek(Keys.byId(task));
    return number == null ? null : new Place(Keys.run(number));
  }

  /** A run and its gaps, for one step. */
  private final class Place {
    private final Key key;
    private final Key gapsKey;
    private final Run run;
    private long gone;

    Place(Key key) {
      this.key = key;
      this.gapsKey = Keys.gapsOf(key);
      this.run = Linked.row(runs.get(key), key);
      Long stored = gaps.get(gapsKey);
      this.gone = stored == null ? 0 : stored;
    }

    /** Returns the first slot from that one on whose task is still here, or else the size. */
    int next(int from) {
      int slot = from;
      while (slot < run.size() && (gone >>> slot & 1) != 0) {
        slot++;
      }
      return slot;
    }

    int slotOf(Key task) {
      String id = task.fields().skipText().text();
      int slot = next(0);
      while (slot < run.size() && !run.id(slot).equals(id)) {
        slot = next(slot + 1);
      }
      Invariant.check(slot < run.size(), "a run lacks a task that is said to be in it");
      return slot;
    }

    Task takeOut(int slot) {
      Task task = run.task(slot);
      TaskQueue queue = queues.of(task);
      task.join(queue);
      byId.discardExisting(Keys.byId(task.key));
      live.addRow(task);
      indexes.add(queue.offeredIndex, task.claimRank(), task.key);
      gone |= 1L << slot;
      if (left() > 0) {
        gaps.put(gapsKey, gone);
      } else {
        indexes.remove(queue.runsIndex, run.end);
        runs.discard(key);
        gaps.discard(gapsKey);
      }
      return task;
    }

    /** Otherwise cancelling most of a backlog would give back none of its space. */
    void shrinkIfSparse() {
      if (left() > 0 && left() * SPARSE_SHARE <= run.size()) {
        List<Task> rest = new ArrayList<>();
        for (int slot = next(0); slot < run.size(); slot = next(slot + 1)) {
          rest.add(run.task(slot));
        }
        runs.putAway(key, run.with(rest));
        gaps.discard(gapsKey);
      }
    }

    private int left() {
      return run.size() - Long.bitCount(gone);
    }
  }
}
