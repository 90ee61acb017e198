package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page with the tasks that go by a name.
 *
 * <p>Every held task is compared with the name, by its id, its holder and its lock. Other tasks are
 * too many for that, so each zone is asked for a few spellings of the id. It is also asked for the
 * exact lock and worker, so that those are on its first page.
 *
 * <p>A queue's held tasks come by the ends of their leases, and a lease that is shortened between
 * two pages can move behind the cursor. So those that have been shortened then come again, in the
 * order of their tokens, which do not move.
 */
final class NameSearch {
  /** A page ends after this many look-ups and comparisons, however little they have found. */
  static final int STEPS_PER_PAGE = 1_000;

  /** In a cursor, the {@link Rank#queue} of the ranks among the shortened leases. */
  private static final long AMONG_SHORTENED = 1;

  private final Tables tables;
  private final TypedName name;
  private final long nowMillis;
  private final Found.Builder page;
  private final int limit;
  private final List<Function<String, @Nullable TaskInfo>> lookUps = new ArrayList<>();
  private final Set<Key> listed = new HashSet<>();
  private int stepsLeft = STEPS_PER_PAGE;

  NameSearch(Tables tables, String typed, long nowMillis, Found.Builder page, int limit) {
    this.tables = tables;
    this.name = new TypedName(typed);
    this.nowMillis = nowMillis;
    this.page = page;
    this.limit = limit;
    name.spellings().forEach(id -> lookUps.add(zone -> withId(zone, id)));
    lookUps.add(zone -> withId(zone, tables.locks().named(zone, typed).heldTask()));
    lookUps.add(zone -> firstHeldBy(zone, typed));
  }

  /**
   * Searches a queue from a rank on, and returns where to go on if the page has ended. A rank
   * without a time numbers one of the zone's look-ups, and so sorts before every lease.
   */
  @Nullable Rank search(TaskQueue queue, Rank from) {
    if (isFull()) {
      return from;
    }
    if (from.queue() == AMONG_SHORTENED) {
      return searchShortened(queue, from.inQueue(0));
    }
    if (from.value() == 0 && isFirstOfZone(queue)) {
      for (long next = from.ticket(); next < lookUps.size(); next++) {
        if (isFull()) {
          return Rank.ofTicket(next);
        }
        stepsLeft--;
        add(queue.zone, lookUps.get((int) next).apply(queue.zone));
      }
    }
    Rank rest = compare(queue, queue.indexOf(TaskState.CLAIMED), from);
    return rest != null ? rest : searchShortened(queue, Rank.ofTicket(0));
  }

  private @Nullable Rank searchShortened(TaskQueue queue, Rank from) {
    Rank rest = compare(queue, Keys.shortened(queue.number), from);
    return rest == null ? null : rest.inQueue(AMONG_SHORTENED);
  }

  /** Compares the held tasks of an index, and returns the rank of the first that found no room. */
  private @Nullable Rank compare(TaskQueue queue, Key index, Rank from) {
    for (IndexEntry entry : tables.indexes().list(index, from, Math.max(stepsLeft, 0) + 1)) {
      if (isFull()) {
        return entry.rank();
      }
      stepsLeft--;
      Task task = tables.live().peek(entry);
      if (name.matches(task.id()) || name.matches(task.lock) || name.matchesWorker(task.holder)) {
        add(queue.zone, describe(task));
      }
    }
    stepsLeft--;
    return null;
  }

  private boolean isFull() {
    return stepsLeft <= 0 || page.getTasksCount() == limit;
  }

  private boolean isFirstOfZone(TaskQueue queue) {
    Key queues = Keys.queuesOf(queue.zone);
    return Linked.row(tables.indexes().first(queues), queues).target().equals(queue.key);
  }

  private @Nullable TaskInfo withId(String zone, @Nullable String id) {
    if (id == null) {
      return null;
    }
    Task task = tables.peek(Keys.task(zone, id));
    return task == null ? tables.finished().find(Keys.task(zone, id), nowMillis) : describe(task);
  }

  private @Nullable TaskInfo firstHeldBy(String zone, String worker) {
    IndexEntry first = tables.indexes().first(Keys.heldBy(zone, worker));
    return first == null ? null : describe(tables.live().peek(first));
  }

  private TaskInfo describe(Task task) {
    return tables.states().describeAsFound(task).build();
  }

  private void add(String zone, @Nullable TaskInfo task) {
    if (task != null && listed.add(Keys.task(zone, task.getId()))) {
      page.addTasks(task.toBuilder().clearResult().setZone(zone));
    }
  }
}
