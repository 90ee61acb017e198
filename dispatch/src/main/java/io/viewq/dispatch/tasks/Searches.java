package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.util.List;

/** Answers this group's part of a search. It reads no more entries than the page may hold. */
final class Searches {
  private final Tables tables;

  Searches(Tables tables) {
    this.tables = tables;
  }

  Found.Builder page(Search search) throws Refusal {
    int limit = search.hasLimit() ? search.getLimit() : Limits.DEFAULT_PAGE_SIZE;
    Rank last = ZoneOrder.lastWith(search.getZonePrefix());
    // One entry more tells whether there is a next page.
    List<IndexEntry> entries =
        tables.indexes().list(indexOf(search.getSought()), start(search), limit + 1).stream()
            .takeWhile(entry -> entry.rank().compareTo(last) <= 0)
            .toList();
    Found.Builder page = Found.newBuilder().setSought(search.getSought());
    entries.stream().limit(limit).forEach(entry -> add(page, entry, search.getZonePrefix()));
    return entries.size() > limit
        ? page.setNext(PageCursor.after(search.getSought(), entries.get(limit - 1).rank()))
        : page;
  }

  private static Rank start(Search search) throws Refusal {
    Rank first = ZoneOrder.firstWith(search.getZonePrefix());
    Rank next = search.hasAfter() ? PageCursor.parse(search.getSought(), search.getAfter()) : first;
    return next.compareTo(first) > 0 ? next : first;
  }

  /** A prefix that is longer than a rank shares its run of the index with other zones. */
  private void add(Found.Builder page, IndexEntry entry, String zonePrefix) {
    String zone = entry.target().fields().text();
    if (!zone.startsWith(zonePrefix)) {
      return;
    }
    if (page.getSought() == Sought.ALL_QUEUES) {
      page.addQueues(tables.queues().peek(entry).describe().toBuilder().setZone(zone));
    } else {
      Task task = tables.live().peek(entry);
      page.addTasks(task.describe().setZone(zone));
    }
  }

  private static Key indexOf(Sought sought) {
    return switch (sought) {
      case ALL_QUEUES -> Keys.allQueues();
      case OVERDUE_TASKS -> Keys.allOverdue();
      case DEAD_TASKS -> Keys.allDead();
      case SOUGHT_UNSPECIFIED, UNRECOGNIZED -> throw new Invariant.Violation("nothing is sought");
    };
  }
}
