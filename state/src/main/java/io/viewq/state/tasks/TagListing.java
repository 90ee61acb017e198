package io.viewq.state.tasks;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Name;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page with a tag's tasks in one state. It walks the tag's {@link StateIndex}, in which
 * those of each queue are at most two ranges, and leaps over the rest. A cursor is a rank there.
 */
final class TagListing {
  /** A page ends early after so many leaps and recalled tasks, in all. */
  static final int MOST_PASSED = 2_000;

  private final Tables tables;
  private final Name zone;
  private final ListTasks request;
  private final Function<Task, TaskInfo> describe;

  TagListing(Tables tables, String zone, ListTasks request, Function<Task, TaskInfo> describe) {
    this.tables = tables;
    this.zone = Name.of(zone);
    this.request = request;
    this.describe = describe;
  }

  TaskPage.Builder page() throws Refusal {
    String kind = "tag_" + Outcomes.nameOf(request.getState());
    Rank from =
        request.hasAfter() ? PageCursor.parse(kind, request.getAfter()).task() : Rank.LOWEST;
    Tag tag = tables.tags().peek(zone.text(), request.getTag());
    TaskPage.Builder page = TaskPage.newBuilder();
    Rank rest = tag == null ? null : fill(page, tag, from);
    // A held task's rank has its claim token.
    return rest == null ? page : page.setNext(new PageCursor(Rank.LOWEST, rest).formatOpaque(kind));
  }

  /** Returns where the next page begins, if there is one. */
  private @Nullable Rank fill(TaskPage.Builder page, Tag tag, Rank first) {
    ReplyRoom room =
        new ReplyRoom(request.hasLimit() ? request.getLimit() : Limits.DEFAULT_PAGE_SIZE);
    Rank from = first;
    for (int passed = 0; passed < MOST_PASSED; ) {
      tables.room().make();
      IndexEntry entry = tables.indexes().ceiling(tag.index, from);
      if (entry == null) {
        return null;
      }
      from = firstWantedFrom(entry.rank());
      if (!from.equals(entry.rank())) {
        passed++;
        continue;
      } else if (room.isFull()) {
        return from;
      }
      Task task = Linked.row(tables.peek(entry.target()), entry.target());
      if (tables.states().isCancelledByRecall(task)) {
        passed++;
      } else {
        TaskInfo info = describe.apply(task);
        page.addTasks(info);
        room.add(info.getPayload());
      }
      from = from.next();
    }
    return from;
  }

  /**
   * Returns the rank itself if its task is in the state, and otherwise where such may come next.
   */
  private Rank firstWantedFrom(Rank rank) {
    long queue = rank.queue();
    TaskState state = request.getState();
    TaskState filed =
        switch (state) {
          case READY -> rank.value() <= TaskState.READY_VALUE ? state : TaskState.DELAYED;
          case OVERDUE -> TaskState.CLAIMED;
          default -> state;
        };
    Rank start = StateIndex.startOf(queue, filed.getNumber());
    Rank nextQueue = Rank.startOfQueue(queue + 1);
    if (rank.value() != filed.getNumber()) {
      return rank.isBefore(start) ? start : nextQueue;
    } else if (!StateIndex.hasTimer(filed)) {
      return rank;
    }
    long endedMillis =
        filed == TaskState.DELAYED
            ? tables.ledger().delaysEndedMillis
            : tables.queues().numbered(zone, queue).passedMillis(filed);
    boolean hasEnded = rank.readyMillis() <= endedMillis;
    if (state == filed) {
      return hasEnded ? start.readyAt(endedMillis + 1) : rank;
    }
    return hasEnded ? rank : nextQueue;
  }
}
