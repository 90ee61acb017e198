package io.viewq.dispatch.tasks;

import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.OVERDUE;
import static io.viewq.protocol.wire.TaskState.READY;

import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.List;

/**
 * The states that users see. A row has the state that its task last entered, and stays {@code
 * DELAYED} or {@code CLAIMED} when its {@linkplain Timetable timer} ends.
 */
record States(Tables tables) {
  TaskState of(Task task) {
    return switch (task.state) {
      case DELAYED -> task.dueMillis <= delaysEndedMillis() ? READY : DELAYED;
      case CLAIMED -> tables.queues().peek(task.queueKey()).isOverdue(task) ? OVERDUE : CLAIMED;
      default -> task.state;
    };
  }

  /** Returns what users see of the task, but for its payload. */
  TaskInfo.Builder describe(Task task) {
    return task.describe().setState(of(task));
  }

  /** The same for a search, whose finds a supervisor may release. */
  TaskInfo.Builder describeAsFound(Task task) {
    return describeWithEpisode(task).setZone(task.zone);
  }

  TaskInfo.Builder describeWithEpisode(Task task) {
    TaskInfo.Builder info = describe(task);
    return task.episode() == 0 ? info : info.setEpisode(task.episode());
  }

  QueueInfo.Builder describe(TaskQueue queue) {
    long ripe = tables.delays().countDueBy(queue, delaysEndedMillis());
    return queue
        .describeSettings()
        .setReady(queue.count(READY) + ripe)
        .setDelayed(queue.count(DELAYED) - ripe)
        .setClaimed(queue.count(CLAIMED) - queue.count(OVERDUE))
        .setOverdue(queue.count(OVERDUE))
        .setDead(queue.count(DEAD))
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

  private long delaysEndedMillis() {
    return tables.ledger().delaysEndedMillis;
  }
}
