package io.viewq.state.tasks;

import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page with the tasks that go by a name.
 *
 * <p>Every held or dead task is compared with the name, by its id, its holder and its lock. Other
 * tasks are too many for that, so each zone is asked for a few spellings of the id and of the lock.
 * It is also asked for the exact worker, so that what is spelled exactly is on its first page.
 *
 * <p>A zone's held tasks come by token, and are read to their end. So a lock or a worker that goes
 * on to another task between two pages is still ahead of the cursor.
 */
final class NameSearch {
  /** A page ends after this many look-ups and comparisons, however little they have found. */
  static final int STEPS_PER_PAGE = 1_000;

  /** A lock can have millions of waiting tasks, and a search shows this many of them. */
  static final int MOST_WAITING = 10;

  // The parts of the search, as the Rank.queue of a cursor. A zone's first queue has them all.
  private static final long LOOK_UPS = 0;
  private static final long HELD = 1;
  private static final long DEAD = 2;

  /**
   * Blocked tasks follow the dead ones in their part, with this as the {@link Rank#value}. Cursors
   * of release 0.4.0 have it so.
   */
  private static final long BLOCKED = 1;

  private final Tables tables;
  private final TypedName name;
  private final long nowMillis;
  private final Found.Builder page;
  private final int limit;
  private final List<Function<String, List<TaskInfo>>> lookUps = new ArrayList<>();
  private final Set<Key> listed = new HashSet<>();
  private int stepsLeft = STEPS_PER_PAGE;

  NameSearch(Tables tables, String typed, long nowMillis, Found.Builder page, int limit) {
    this.tables = tables;
    this.name = new TypedName(typed);
    this.nowMillis = nowMillis;
    this.page = page;
    this.limit = limit;
    tables.room().settleClaims();
    name.spellings().forEach(id -> lookUps.add(zone -> withId(zone, id)));
    lookUps.add(zone -> firstHolding(zone, typed));
    lookUps.add(zone -> firstHeldBy(zone, typed));
    name.spellings().forEach(lock -> lookUps.add(zone -> waitingFor(zone, lock)));
  }

  /** Searches a queue from a rank on, and returns where to go on if the page has ended. */
  @Nullable Rank search(TaskQueue queue, Rank from) {
    if (isFull()) {
      return from;
    }
    Rank rest = null;
    if (from.queue() <= HELD && isFirstOfZone(queue)) {
      rest = from.queue() == LOOK_UPS ? lookUp(queue.zone.text(), from.ticket()) : null;
      rest = rest != null ? rest : compare(HELD, queue.zonesHeldIndex, from);
    }
    if (rest == null && queue.count(TaskState.DEAD) > 0) {
      rest = compare(DEAD, queue.indexOf(TaskState.DEAD), from);
    }
    if (rest == null && queue.count(TaskState.BLOCKED) > 0) {
      rest =
          compareUnindexed(
              queue,
              from.queue() == DEAD && from.value() == BLOCKED
                  ? Rank.ofTicket(from.ticket())
                  : Rank.LOWEST);
    }
    stepsLeft--;
    return rest;
  }

  /** Makes the look-ups from that one on. The finds of each go on one page. */
  private @Nullable Rank lookUp(String zone, long first) {
    for (long next = first; next < lookUps.size(); next++) {
      List<TaskInfo> found = isFull() ? null : lookUps.get((int) next).apply(zone);
      if (found == null || page.getTasksCount() + found.size() > limit) {
        return Rank.ofTicket(next).inQueue(LOOK_UPS);
      }
      stepsLeft--;
      found.forEach(task -> add(zone, task));
    }
    return null;
  }

  /** Compares the tasks of an index, and returns the rank of the first that found no room. */
  private @Nullable Rank compare(long part, Key index, Rank from) {
    Rank first = from.queue() == part ? from.inQueue(0) : Rank.LOWEST;
    for (IndexEntry entry : tables.indexes().list(index, first, Math.max(stepsLeft, 0) + 1)) {
      if (isFull()) {
        return entry.rank().inQueue(part);
      }
      stepsLeft--;
      Task task = tables.live().peek(entry);
      if (name.matches(task.id())
          || task.allLocks().stream().anyMatch(lock -> name.matches(lock.text()))
          || name.matchesWorker(Name.textOf(task.holder))) {
        add(task.zone.text(), describe(task));
      }
    }
    return null;
  }

  /** The same for the tasks that were blocked at level 1, which no index has by their locks. */
  private @Nullable Rank compareUnindexed(TaskQueue queue, Rank from) {
    Key index = queue.indexOf(TaskState.BLOCKED);
    List<String> locks = name.spellings();
    int found = 0;
    for (IndexEntry entry = tables.indexes().ceiling(index, from);
        entry != null
            && entry.rank().ticket() <= tables.ledger().lastTicketOfFirstLevel
            && found < MOST_WAITING;
        entry = tables.indexes().ceiling(index, entry.rank().next())) {
      if (isFull()) {
        return entry.rank().inQueue(DEAD).withValue(BLOCKED);
      }
      stepsLeft--;
      Task task = tables.live().peek(entry);
      if (task.lock != null && locks.contains(task.lock.text())) {
        found++;
        add(task.zone.text(), describe(task));
      }
    }
    return null;
  }

  private boolean isFull() {
    return stepsLeft <= 0 || page.getTasksCount() == limit;
  }

  private boolean isFirstOfZone(TaskQueue queue) {
    Key queues = Keys.queuesOf(queue.zone);
    return Linked.row(tables.indexes().first(queues), queues).target().equals(queue.key);
  }

  private List<TaskInfo> withId(String zone, String id) {
    Key key = Keys.task(zone, id);
    Task task = tables.peek(key);
    TaskInfo info = task == null ? tables.finished().find(key, nowMillis) : describe(task);
    return info == null ? List.of() : List.of(info);
  }

  private List<TaskInfo> firstHolding(String zone, String lock) {
    List<Key> tasks = tables.locks().named(Name.of(zone), Name.of(lock)).heldTasks(1);
    return tasks.isEmpty() ? List.of() : withId(zone, tasks.getFirst().secondText());
  }

  private List<TaskInfo> firstHeldBy(String zone, String worker) {
    return firstIn(Keys.heldBy(Name.of(zone), Name.of(worker)), 1);
  }

  /**
   * A lock's waiting tasks are either all in its lanes or all in one run, but for those that need
   * others too. These follow, and then the blocked ones.
   */
  private List<TaskInfo> waitingFor(String zone, String lock) {
    int most = Math.min(MOST_WAITING, limit);
    List<TaskInfo> inLanes = firstIn(Keys.lanes(Name.of(zone), Name.of(lock)), most);
    List<TaskInfo> found =
        new ArrayList<>(
            inLanes.isEmpty()
                ? tables.runs().peekLock(Name.of(zone), Name.of(lock)).stream()
                    .limit(most)
                    .map(this::describe)
                    .toList()
                : inLanes);
    tables
        .locks()
        .named(Name.of(zone), Name.of(lock))
        .listWanting(Rank.LOWEST, Long.MAX_VALUE, most)
        .stream()
        .map(entry -> describe(Linked.row(tables.peek(entry.target()), entry.target())))
        .limit(most - found.size())
        .forEach(found::add);
    found.addAll(firstIn(Keys.blockedWith(Name.of(zone), Name.of(lock)), most - found.size()));
    return found;
  }

  private List<TaskInfo> firstIn(Key index, int most) {
    return tables.indexes().list(index, Rank.LOWEST, most).stream()
        .map(entry -> describe(tables.live().peek(entry)))
        .toList();
  }

  private TaskInfo describe(Task task) {
    return tables.states().describeAsFound(task).build();
  }

  private void add(String zone, TaskInfo task) {
    if (listed.add(Keys.task(zone, task.getId()))) {
      page.addTasks(task.toBuilder().clearResult().setZone(zone));
    }
  }
}
