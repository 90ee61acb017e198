package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * An index of unfinished tasks that can count them by the states that users see. It is divided into
 * numbered <em>parts</em>. Within one, tasks are ranked by the state of their rows, then by the end
 * of their delays or leases, and then by ticket. So a {@linkplain Timetable timer that ends} need
 * not touch it, and neither does a change of priority.
 */
record StateIndex(Indexes indexes, Key key) {
  /** Takes the counts of one part. */
  interface PartCounter {
    void add(long part, Counts counts);
  }

  /** Up to when leases have ended. Only between the two times does that depend on the part. */
  record LeaseEnds(long allBeforeMillis, long noneAfterMillis, LongUnaryOperator millisOfPart) {
    boolean hasEnded(long part, long dueMillis) {
      return dueMillis <= noneAfterMillis
          && (dueMillis < allBeforeMillis || dueMillis <= millisOfPart.applyAsLong(part));
    }
  }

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
      TaskState state = stateOf(first.rank());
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

  /**
   * Counts each part, or returns false if there are more than the most. A small one is counted from
   * the leaves, in one pass with its neighbours, since {@link #count} descends several times for
   * each state.
   */
  boolean countParts(int most, long delaysEndedMillis, LeaseEnds leaseEnds, PartCounter counter) {
    int parts = 0;
    for (long from = 1; parts <= most; ) {
      List<IndexEntry> entries = indexes.list(key, Rank.startOfQueue(from), Indexes.PAGE_ENTRIES);
      if (entries.isEmpty()) {
        return true;
      }
      int start = 0;
      for (int end = 1; end < entries.size(); end++) {
        long part = entries.get(start).rank().queue();
        if (entries.get(end).rank().queue() != part) {
          counter.add(part, countAll(entries.subList(start, end), delaysEndedMillis, leaseEnds));
          start = end;
          parts++;
        }
      }
      long last = entries.getLast().rank().queue(); // It may have any number of further entries.
      counter.add(last, count(last, delaysEndedMillis, leaseEnds.millisOfPart().applyAsLong(last)));
      from = last + 1;
      parts++;
    }
    return false;
  }

  private static Counts countAll(
      List<IndexEntry> part, long delaysEndedMillis, LeaseEnds leaseEnds) {
    Counts counts = new Counts();
    for (IndexEntry entry : part) {
      Rank rank = entry.rank();
      long dueMillis = rank.readyMillis();
      TaskState state = stateOf(rank);
      if (state == TaskState.DELAYED && dueMillis <= delaysEndedMillis) {
        state = TaskState.READY;
      } else if (state == TaskState.CLAIMED && leaseEnds.hasEnded(rank.queue(), dueMillis)) {
        state = TaskState.OVERDUE;
      }
      counts.add(state, 1);
    }
    return counts;
  }

  private static TaskState stateOf(Rank rank) {
    return RowReader.present(TaskState.forNumber((int) rank.value()));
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
