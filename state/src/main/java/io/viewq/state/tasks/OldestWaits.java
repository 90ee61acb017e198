package io.viewq.state.tasks;

import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/**
 * Finds for how long the oldest ready tasks of one read's queues have waited, and counts that work.
 *
 * <p>Within a priority, claim order is the order of becoming ready, and those two parts of a rank
 * compare across priorities too. So the indexes alone show which priority's first task is the
 * oldest. A run is listed under the rank that its first task once had, so it is read only when no
 * other task can be older than that.
 */
final class OldestWaits {
  /** A queue's oldest ready task is looked for among this many of its most urgent priorities. */
  static final int MOST_PRIORITIES = 100;

  /** This is enough for a thousand queues with one priority each. */
  static final int STEPS_PER_READ = 4_000;

  private static final int STEPS_PER_RUN = 2;

  /** The first entry with some priority in one of a queue's indexes. */
  private record Front(IndexEntry entry, boolean isRun) {
    long priority() {
      return entry.rank().value();
    }
  }

  private static final Comparator<Front> BY_READINESS =
      Comparator.comparing(
          front -> front.entry().rank(),
          Comparator.comparingLong(Rank::readyMillis).thenComparingLong(Rank::ticket));

  private final Tables tables;
  private final long nowMillis;
  private int stepsLeft = STEPS_PER_READ;

  OldestWaits(Tables tables, long nowMillis) {
    this.tables = tables;
    this.nowMillis = nowMillis;
  }

  /** Whether the read should take no further queue. */
  boolean isUsedUp() {
    return stepsLeft <= 0;
  }

  /** Returns the queue's counts and its wait. */
  QueueInfo.Builder describe(TaskQueue queue) {
    QueueInfo.Builder info = tables.states().describeCounts(queue);
    if (info.getReady() == 0) {
      return info;
    }
    List<Front> all = new ArrayList<>();
    addFronts(queue.offeredIndex, /* isOfRuns= */ false, all);
    addFronts(queue.blockedIndex, /* isOfRuns= */ false, all);
    if (tables.runs().taskCount() > 0) {
      addFronts(queue.runsIndex, /* isOfRuns= */ true, all);
    }
    long[] priorities = all.stream().mapToLong(Front::priority).sorted().distinct().toArray();
    boolean hasTooMany = priorities.length > MOST_PRIORITIES;
    all.removeIf(front -> hasTooMany && front.priority() >= priorities[MOST_PRIORITIES]);
    Queue<Front> fronts = new PriorityQueue<>(BY_READINESS);
    fronts.addAll(all);
    Set<Long> recalled = new HashSet<>();
    long millis = oldestWaitMillis(fronts, recalled);
    return info.setOldestReadyMs(millis).setOldestReadyIsBound(hasTooMany || !recalled.isEmpty());
  }

  /** It finds one priority too many, to show that there are. */
  private void addFronts(Key index, boolean isOfRuns, List<Front> fronts) {
    long readyByMillis = tables.ledger().delaysEndedMillis;
    IndexEntry next = tables.indexes().first(index, readyByMillis);
    for (int left = MOST_PRIORITIES + 1; left > 0 && next != null; left--) {
      stepsLeft--;
      fronts.add(new Front(next, isOfRuns));
      next = tables.indexes().ceiling(index, Rank.after(next.rank().value()), readyByMillis);
    }
  }

  /** It leaves out each priority whose first task is being recalled, and adds that to the set. */
  private long oldestWaitMillis(Queue<Front> fronts, Set<Long> recalled) {
    for (Front front = fronts.poll(); front != null; front = fronts.poll()) {
      Key target = front.entry().target();
      if (recalled.contains(front.priority())) {
        continue;
      } else if (front.isRun()) {
        stepsLeft -= STEPS_PER_RUN;
        fronts.add(new Front(tables.runs().firstIn(target), /* isRun= */ false));
        continue;
      }
      Task task = Linked.row(tables.peek(target), target);
      if (!tables.states().isCancelledByRecall(task)) {
        WallClock clock = tables.ledger().wallClock;
        return task.state == TaskState.DELAYED
            ? clock.millisSinceDelay(task.dueMillis, nowMillis)
            : clock.millisSince(task.enteredAtMillis, nowMillis);
      }
      stepsLeft -= STEPS_PER_RUN;
      recalled.add(front.priority());
    }
    return 0;
  }
}
