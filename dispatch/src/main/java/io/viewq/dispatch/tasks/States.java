package io.viewq.dispatch.tasks;

import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;

import io.viewq.dispatch.store.Key;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The states that users see. A row has the state that its task last entered, and stays {@code
 * DELAYED} or {@code CLAIMED} when its {@linkplain Timetable timer} ends.
 */
record States(Tables tables) {
  /** A queue's oldest ready task is looked for among this many of its most urgent priorities. */
  static final int MOST_PRIORITIES = 100;

  private static final Comparator<IndexEntry> BY_READINESS =
      Comparator.comparing(
          IndexEntry::rank,
          Comparator.comparingLong(Rank::readyMillis).thenComparingLong(Rank::ticket));

  TaskState of(Task task) {
    return switch (task.state) {
      case DELAYED -> task.dueMillis <= delaysEndedMillis() ? READY : DELAYED;
      case CLAIMED -> tables.queues().peek(task.queueKey()).isOverdue(task) ? OVERDUE : CLAIMED;
      default -> task.state;
    };
  }

  /** Returns what users see of the task, but for its payload. */
  TaskInfo.Builder describe(Task task) {
    TaskInfo.Builder info = task.describe().setState(of(task));
    WallClock clock = tables.ledger().wallClock;
    if (task.hasOverdueEvent) {
      info.setDueAtMs(task.enteredAtMillis); // Unlike group time, this has missed no downtime.
    } else if ((task.isHeld() || info.getState() == DELAYED) && clock.isSet()) {
      info.setDueAtMs(Deadlines.endAt(task.dueMillis, clock));
    }
    return info;
  }

  /** The same for a search, whose finds a supervisor may release. */
  TaskInfo.Builder describeAsFound(Task task) {
    return describeWithEpisode(task).setZone(task.zone);
  }

  TaskInfo.Builder describeWithEpisode(Task task) {
    TaskInfo.Builder info = describe(task);
    return task.episode() == 0 ? info : info.setEpisode(task.episode());
  }

  QueueInfo.Builder describe(TaskQueue queue, long nowMillis) {
    QueueInfo.Builder info = describeCounts(queue);
    return info.getReady() == 0
        ? info
        : info.setOldestReadyMs(waitedMillis(oldestReady(queue), nowMillis));
  }

  /** Leaves out the oldest task's wait, which takes many times as long to find as all the rest. */
  QueueInfo.Builder describeCounts(TaskQueue queue) {
    long ripe = tables.delays().countDueBy(queue, delaysEndedMillis());
    return queue
        .describeSettings()
        .setReady(queue.count(READY) + ripe)
        .setDelayed(queue.count(DELAYED) - ripe)
        .setClaimed(queue.count(CLAIMED) - queue.count(OVERDUE))
        .setOverdue(queue.count(OVERDUE))
        .setDead(queue.count(DEAD))
        .setCrashLooping(queue.crashLooping)
        .setCompleted(queue.count(COMPLETED))
        .setCancelled(queue.count(CANCELLED));
  }

  /** Lists the queue's tasks in an unfinished state, from that rank on. */
  List<IndexEntry> list(TaskQueue queue, TaskState state, Rank from, int limit) {
    return switch (state) {
      case READY -> tables.offers().list(queue, from, limit);
      case DELAYED -> tables.delays().listDueAfter(queue, delaysEndedMillis(), from, limit);
      case CLAIMED -> tables.leases().listDueAfter(queue, queue.passedMillis(CLAIMED), from, limit);
      case OVERDUE -> tables.leases().listDueBy(queue, queue.passedMillis(CLAIMED), from, limit);
      default -> tables.indexes().list(queue.indexOf(state), from, limit);
    };
  }

  /**
   * Within a priority, claim order is the order of becoming ready, and those two parts of a rank
   * compare across priorities too. So only one task is read.
   */
  private Task oldestReady(TaskQueue queue) {
    List<IndexEntry> firsts = new ArrayList<>(1);
    List<IndexEntry> next = tables.offers().list(queue, Rank.LOWEST, 1);
    while (!next.isEmpty() && firsts.size() < MOST_PRIORITIES) {
      firsts.add(next.getFirst());
      next = tables.offers().list(queue, Rank.after(next.getFirst().rank().value()), 1);
    }
    Key oldest = Collections.min(firsts, BY_READINESS).target();
    return Linked.row(tables.peek(oldest), oldest);
  }

  private long waitedMillis(Task ready, long nowMillis) {
    return ready.state == DELAYED
        ? Math.max(0, nowMillis - ready.dueMillis)
        : tables.ledger().wallClock.millisSince(ready.enteredAtMillis, nowMillis);
  }

  private long delaysEndedMillis() {
    return tables.ledger().delaysEndedMillis;
  }
}
