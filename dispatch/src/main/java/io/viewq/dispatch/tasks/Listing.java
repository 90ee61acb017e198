package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ListOrder;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page with a queue's tasks in one state.
 *
 * <p>A cursor is a rank, so a task that stays in the state is listed exactly once if its rank stays
 * too. A running lease's end does not, so claimed tasks come by token unless the request says
 * otherwise.
 */
final class Listing {
  /** A page of claimed tasks looks at no more entries of an index than this. */
  static final int MOST_ENTRIES = 1 << 14;

  /** Nor does it read more overdue or recalled tasks than this, only to pass over them. */
  static final int MOST_OVERDUE = 1_000;

  private static final int ENTRIES_PER_STEP = 256;

  /** Begins the cursors of a listing by token. The others begin with their state. */
  private static final String BY_TOKEN = "held";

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
    // Claims that come after the first page are left out, or a slow reader would never end.
    Rank end = isByToken ? Rank.after(tables.ledger().lastTicket()) : Rank.ofTicket(0);
    PageCursor cursor =
        request.hasAfter()
            ? PageCursor.parse(kind, request.getAfter())
            : new PageCursor(end, Rank.LOWEST);
    if (request.getState() == TaskState.CLAIMED) {
      tables.room().settleClaims();
    }
    TaskQueue queue = tables.queues().find(zone, request.getQueue());
    Rank rest = null;
    if (queue != null) {
      rest = isByToken ? addByToken(queue, cursor) : addByRank(queue, cursor.task());
    }
    return rest == null ? page : page.setNext(new PageCursor(cursor.frame(), rest).format(kind));
  }

  /** Returns where the next page begins, if there is one. */
  private @Nullable Rank addByRank(TaskQueue queue, Rank from) {
    long recalled = tables.tallies().recalledIn(queue).of(request.getState());
    if (recalled > 0 && tables.tallies().of(queue).of(request.getState()) == 0) {
      return null;
    }
    int most = limit + (int) Math.min(recalled, MOST_OVERDUE);
    // One entry more tells whether there is a next page.
    List<IndexEntry> entries = tables.states().list(queue, request.getState(), from, most + 1);
    for (int i = 0; i < entries.size(); i++) {
      if (room.isFull() || i == most) {
        return entries.get(i - 1).rank().next();
      }
      Key key = entries.get(i).target();
      Task task = Linked.row(tables.peek(key), key);
      if (!tables.states().isCancelledByRecall(task)) {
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
