package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Answers one page of this group's part of a search, with work that no state can make larger. */
final class Searches {
  private static final int MOST_SKIPS = 2_000;

  private final Tables tables;
  private final Search search;
  private final OldestWaits waits;
  private final Found.Builder page;
  private final @Nullable NameSearch byName;

  /** How many more entries the page may hold, or queues it may pass over. */
  private int room;

  /** How many more queues of zones that have been split off it may pass over. */
  private int skipsLeft = MOST_SKIPS;

  Searches(Tables tables, Search search, long nowMillis) {
    this.tables = tables;
    this.search = search;
    this.waits = new OldestWaits(tables, nowMillis);
    this.page =
        Found.newBuilder()
            .setSought(search.getSought())
            .setChildren(tables.ledger().splits.children());
    this.room = search.hasLimit() ? search.getLimit() : Limits.DEFAULT_PAGE_SIZE;
    this.byName =
        search.getSought() == Sought.NAMED_TASKS
            ? new NameSearch(tables, search.getName(), nowMillis, page, room)
            : null;
  }

  Found.Builder page() throws Refusal {
    if (search.getSought() == Sought.QUARANTINES) {
      Quarantine quarantine = tables.ledger().quarantine;
      ZonePrefix zones = ZonePrefix.of(search);
      return quarantine.mayCoverSomeOf(zones)
          ? page.addQuarantines(quarantine.describe(zones).setGroup(search.getGroup()))
          : page;
    }
    Key index =
        switch (search.getSought()) {
          case ALL_QUEUES, NAMED_TASKS -> Keys.allQueues();
          case CRASH_LOOPING_TASKS -> Keys.queuesWithCrashLoops();
          default -> Keys.queuesWith(soughtState());
        };
    Rank last = ZoneOrder.lastWith(search.getZonePrefix());
    PageCursor start = start();
    IndexEntry queue = tables.indexes().ceiling(index, start.frame());
    while (queue != null && !last.isBefore(queue.rank())) {
      tables.room().make();
      Rank from = queue.rank().equals(start.frame()) ? start.task() : Rank.ofTicket(0);
      Rank rest = room == 0 || waits.isUsedUp() ? from : add(queue.target(), from);
      if (rest != null) {
        return page.setNext(new PageCursor(queue.rank(), rest).format(cursorKind()));
      }
      queue = tables.indexes().ceiling(index, queue.rank().next());
    }
    return page;
  }

  private PageCursor start() throws Refusal {
    PageCursor first =
        new PageCursor(ZoneOrder.firstWith(ZonePrefix.of(search).stem()), Rank.ofTicket(0));
    PageCursor next = search.hasAfter() ? PageCursor.parse(cursorKind(), search.getAfter()) : first;
    return first.frame().isBefore(next.frame()) ? next : first;
  }

  /** Adds what is sought of a queue, and returns the rank of its first task that found no room. */
  private @Nullable Rank add(Key queueKey, Rank from) {
    String zone = queueKey.fields().text();
    if (!ZonePrefix.of(search).covers(zone)) {
      room--; // A prefix that is longer than a rank shares its run of the index with other zones.
      return null;
    }
    if (tables.ledger().splits.isElsewhere(zone)) {
      return skipsLeft-- > 0 ? null : from;
    }
    TaskQueue queue = tables.queues().peek(queueKey);
    if (byName != null) {
      return byName.search(queue, from);
    }
    if (isForQueues()) {
      room--;
      page.addQueues(waits.describe(queue).setZone(zone));
      return null;
    }
    for (IndexEntry task : soughtIn(queue, from, room + 1)) {
      if (room == 0) {
        return task.rank();
      }
      room--;
      Task found = tables.live().peek(task);
      if (!tables.states().isCancelledByRecall(found)) {
        page.addTasks(tables.states().describeAsFound(found));
      }
    }
    return null;
  }

  private List<IndexEntry> soughtIn(TaskQueue queue, Rank from, int limit) {
    return search.getSought() == Sought.CRASH_LOOPING_TASKS
        ? tables.indexes().list(Keys.crashLooping(queue.number), from, limit)
        : tables.states().list(queue, soughtState(), from, limit);
  }

  /** Before release 0.3.0, the ranks in a cursor of "named_tasks" had another meaning. */
  private String cursorKind() {
    return byName != null ? "named" : search.getSought().name().toLowerCase(Locale.ROOT);
  }

  private boolean isForQueues() {
    return search.getSought() == Sought.ALL_QUEUES;
  }

  private TaskState soughtState() {
    return switch (search.getSought()) {
      case OVERDUE_TASKS -> TaskState.OVERDUE;
      case DEAD_TASKS -> TaskState.DEAD;
      default -> throw new Invariant.Violation("no tasks are sought");
    };
  }
}
