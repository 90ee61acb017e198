package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowReader;
import io.viewq.protocol.wire.TaskState;

/**
 * An index of unfinished tasks that can count them by the states that users see. It is divided into
 * numbered <em>parts</em>. Within one, tasks are ranked by the state of their rows, then by the end
 * of their delays or leases, and then by ticket. So a {@linkplain Timetable timer that ends} need
 * not touch it, and neither does a change of priority.
 */
record StateIndex(Indexes indexes, Key key) {
  static Rank startOf(long part, long state) {
    return new Rank(part, state, 0, 0);
  }

  void add(long part, Task task) {
    indexes.add(key, rankOf(part, task), task.key);
  }

  void remove(long part, Task task) {
    indexes.remove(key, rankOf(part, task));
  }

  boolean contains(long part, Task task) {
    return indexes.contains(key, rankOf(part, task));
  }

  boolean isEmpty() {
    return indexes.isEmpty(key);
  }

  /** Returns the first part from that one on that has a task, or 0. */
  long firstPartFrom(long part) {
    IndexEntry first = indexes.ceiling(key, Rank.startOfQueue(part));
    return first == null ? 0 : first.rank().queue();
  }

  /** Counts a part's tasks, once the delays and the leases up to those times have ended. */
  Counts count(long part, long delaysEndedMillis, long leasesEndedMillis) {
    Counts counts = new Counts();
    IndexEntry first = indexes.ceiling(key, Rank.startOfQueue(part));
    while (first != null && first.rank().queue() == part) {
      TaskState state = RowReader.present(TaskState.forNumber((int) first.rank().value()));
      Rank start = startOf(part, state.getNumber());
      Rank end = startOf(part, state.getNumber() + 1L);
      Rank running = start;
      if (hasTimer(state)) {
        boolean isDelay = state == TaskState.DELAYED;
        running = start.readyAt(1 + (isDelay ? delaysEndedMillis : leasesEndedMillis));
        counts.add(isDelay ? TaskState.READY : TaskState.OVERDUE, countBetween(start, running));
      }
      counts.add(state, countBetween(running, end));
      first = indexes.ceiling(key, end);
    }
    return counts;
  }

  static boolean hasTimer(TaskState state) {
    return state == TaskState.DELAYED || state == TaskState.CLAIMED;
  }

  private long countBetween(Rank from, Rank to) {
    return indexes.countBelow(key, to) - indexes.countBelow(key, from);
  }

  private static Rank rankOf(long part, Task task) {
    return new Rank(
        part, task.state.getNumber(), hasTimer(task.state) ? task.dueMillis : 0, task.ticket);
  }
}
