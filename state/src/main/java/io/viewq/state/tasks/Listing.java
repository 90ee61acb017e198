package io.viewq.state.tasks;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ListOrder;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page with a queue's tasks in one state.
 *
 * <p>A cursor is a rank, so a task that stays in the state is listed exactly once if its rank stays
 * too. A running lease's end does not, so claimed tasks come by token unless the request says
 * otherwise.
 *
 * <p>An update can move a ready task across the cursor. So a page first lists the tasks that were
 * updated since the last, and had been ahead of the cursor. It then passes over all updated ones.
 */
final class Listing {
  /** A page of claimed tasks looks at no more entries of an index than this. */
  static final int MOST_ENTRIES = 1 << 14;

  /** Nor does it read more overdue or recalled tasks than this, only to pass over them. */
  static final int MOST_OVERDUE = 1_000;

  private static final int ENTRIES_PER_STEP = 256;

  /** Begins the cursors of a listing by token. The others begin with their state. */
  private static final String BY_TOKEN = "held";

  /**
   * What a listing of ready tasks knows of updates. It travels as the frame of its cursors.
   *
   * @param firstEvent the first after its first page, or 0 if it began at level 1
   * @param nextEvent it has allowed for the updates before this one
   * @param lastTicket later tasks began to wait after its first page
   */
  private record Updates(long firstEvent, long nextEvent, long lastTicket) {
    static Updates of(Rank frame) {
      return new Updates(frame.queue(), frame.value(), frame.ticket());
    }

    Rank frameAt(long event) {
      return new Rank(firstEvent, event, 0, lastTicket);
    }
  }

  private final Tables tables;
  private final ListTasks request;
  private final Function<Task, TaskInfo> describe;
  private final int limit;
  private final ReplyRoom room;
  private final TaskPage.Builder page = TaskPage.newBuilder();

  Listing(Tables tables, ListTasks request, Function<Task, TaskInfo> describe) {
    this.tables = tables;
    this.request = request;
    this.describe = describe;
    this.limit = request.hasLimit() ? request.getLimit() : Limits.DEFAULT_PAGE_SIZE;
    this.room = new ReplyRoom(limit);
  }

  TaskPage.Builder page(String zone) throws Refusal {
    boolean isByToken =
        request.getState() == TaskState.CLAIMED && request.getOrder() != ListOrder.DUE;
    String kind = isByToken ? BY_TOKEN : Outcomes.nameOf(request.getState());
    if (isByToken && PageCursor.isOf(Outcomes.nameOf(TaskState.CLAIMED), request.getAfter())) {
      throw Refusal.cursorByLease();
    }
    PageCursor cursor =
        request.hasAfter()
            ? PageCursor.parse(kind, request.getAfter())
            : new PageCursor(firstFrame(isByToken), Rank.LOWEST);
    if (request.getState() == TaskState.CLAIMED) {
      tables.room().settleClaims();
    }
    TaskQueue queue = tables.queues().find(zone, request.getQueue());
    if (queue == null) {
      return page;
    }
    PageCursor rest;
    if (isByToken) {
      rest = cursor.movedTo(addByToken(queue, cursor));
    } else if (request.getState() == TaskState.READY
        && Updates.of(cursor.frame()).firstEvent() > 0) {
      rest = addReady(queue, cursor);
    } else {
      rest = cursor.movedTo(addByRank(queue, cursor.task(), _ -> false));
    }
    if (rest == null) {
      return page;
    }
    // A held task's rank has its claim token.
    return page.setNext(rest.formatOpaque(kind));
  }

  private Rank firstFrame(boolean isByToken) {
    long lastTicket = tables.ledger().lastTicket();
    if (isByToken) {
      // Claims that come after the first page are left out, or a slow reader would never end.
      return Rank.after(lastTicket);
    }
    long event = tables.events().log().end();
    return new Updates(event, event, lastTicket).frameAt(event);
  }

  /** Returns the cursor of the next page, if there is one. */
  private @Nullable PageCursor addReady(TaskQueue queue, PageCursor cursor) throws Refusal {
    Updates updates = Updates.of(cursor.frame());
    int seen = 0;
    int read = 0;
    for (FormerPlaces.Place place :
        new FormerPlaces(tables).list(queue, updates.nextEvent(), MOST_ENTRIES + 1)) {
      if (room.isFull() || seen++ == MOST_ENTRIES || read == limit + MOST_OVERDUE) {
        return new PageCursor(updates.frameAt(place.event()), cursor.task());
      }
      if (place.eventBefore() < updates.firstEvent()) { // Only a task's first update counts.
        read++;
        addIfItWasAhead(queue, place, cursor.task());
      }
    }
    // While a task keeps its ticket and waits, only an update gives it an event.
    Predicate<Task> wasUpdated =
        task -> task.ticket <= updates.lastTicket() && task.lastEvent >= updates.firstEvent();
    return new PageCursor(updates.frameAt(tables.events().log().end()), cursor.task())
        .movedTo(addByRank(queue, cursor.task(), wasUpdated));
  }

  private void addIfItWasAhead(TaskQueue queue, FormerPlaces.Place place, Rank from) {
    Task task = tables.peek(place.task());
    if (task != null
        && task.ticket == place.ticket()
        && task.queue.equals(queue.name)
        && tables.states().of(task) == TaskState.READY
        && !tables.states().isCancelledByRecall(task)
        && !task.claimRank().withValue(place.priority()).isBefore(from)) {
      add(task);
    }
  }

  /** Returns where the next page begins, if there is one. */
  private @Nullable Rank addByRank(TaskQueue queue, Rank from, Predicate<Task> isLeftOut) {
    long recalled = tables.tallies().recalledIn(queue).of(request.getState());
    if (recalled > 0 && tables.tallies().of(queue).of(request.getState()) == 0) {
      return null;
    }
    int most = limit + (int) Math.min(recalled, MOST_OVERDUE);
    // One entry more tells whether there is a next page.
    List<IndexEntry> entries = tables.states().list(queue, request.getState(), from, most + 1);
    for (int i = 0; i < entries.size(); i++) {
      if (room.isFull() || i == most) {
        return i == 0 ? from : entries.get(i - 1).rank().next();
      }
      Key key = entries.get(i).target();
      Task task = Linked.row(tables.peek(key), key);
      if (!isLeftOut.test(task) && !tables.states().isCancelledByRecall(task)) {
        add(task);
      }
    }
    return null;
  }

  /**
   * The same, for claimed tasks. Sorting a queue's leases leaves no page short, if they are few.
   */
  private @Nullable Rank addByToken(TaskQueue queue, PageCursor cursor) {
    if (queue.count(TaskState.CLAIMED) - queue.count(TaskState.OVERDUE) > MOST_ENTRIES) {
      return addFromZone(queue, cursor);
    }
    List<IndexEntry> entries =
        tables.states().list(queue, TaskState.CLAIMED, Rank.LOWEST, MOST_ENTRIES).stream()
            .map(
                lease ->
                    new IndexEntry(
                        HeldTasks.rankInZone(lease.rank().ticket(), queue.number), lease.target()))
            .filter(
                entry ->
                    !entry.rank().isBefore(cursor.task()) && entry.rank().isBefore(cursor.frame()))
            .sorted(Comparator.comparing(IndexEntry::rank))
            .toList();
    for (IndexEntry entry : entries) {
      if (room.isFull()) {
        return entry.rank();
      }
      add(tables.live().peek(entry));
    }
    return null;
  }

  /** The same, from the index of the zone's held tasks, among which it passes over the others. */
  private @Nullable Rank addFromZone(TaskQueue queue, PageCursor cursor) {
    int overdue = 0;
    Rank from = cursor.task();
    for (int seen = 0; seen < MOST_ENTRIES; seen += ENTRIES_PER_STEP) {
      List<IndexEntry> entries =
          tables.indexes().list(queue.zonesHeldIndex, from, ENTRIES_PER_STEP);
      for (IndexEntry entry : entries) {
        if (!entry.rank().isBefore(cursor.frame())) {
          return null;
        } else if (!HeldTasks.isInQueue(entry, queue)) {
          continue;
        }
        Task task = tables.live().peek(entry);
        if (queue.isOverdue(task) ? ++overdue > MOST_OVERDUE : room.isFull()) {
          return entry.rank();
        } else if (!queue.isOverdue(task)) {
          add(task);
        }
      }
      if (entries.size() < ENTRIES_PER_STEP) {
        return null;
      }
      from = entries.getLast().rank().next();
    }
    return from;
  }

  private void add(Task task) {
    TaskInfo info = describe.apply(task);
    page.addTasks(info);
    room.add(info.getPayload());
  }
}
