package io.viewq.state.tasks;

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
import io.viewq.rows.Name;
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

  /** Whether a running recall has cancelled the task, and has yet to reach its row. */
  boolean isCancelledByRecall(Task task) {
    return !task.isHeld() && isCancelRequested(task);
  }

  private boolean isCancelRequested(Task task) {
    return task.cancelRequested
        || (tables.bulk().hasRecallIn(task.zone.text()) && comingFate(task).isCancelRequested());
  }

  /** Returns the task as the next bulk operation finds it. */
  BulkRule presentFate(Task task) {
    return new BulkRule(
        Name.textOf(task.tag),
        task.queue.text(),
        task.state,
        task.cancelRequested,
        release -> of(task) == OVERDUE && release.foundOverdue(task));
  }

  /** Returns the task as it will be once all running operations have reached it. */
  BulkRule comingFate(Task task) {
    return presentFate(task).after(tables.bulk().newerThan(task));
  }

  /** Returns what users see of the task, but for its payload. */
  TaskInfo.Builder describe(Task task) {
    TaskInfo.Builder info = task.describe().setState(of(task));
    if (isCancelledByRecall(task)) {
      return info.setState(CANCELLED).setCancelRequested(true).clearWaitingFor();
    }
    info.setCancelRequested(isCancelRequested(task));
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
    return describeWithEpisode(task).setZone(task.zone.text());
  }

  TaskInfo.Builder describeWithEpisode(Task task) {
    TaskInfo.Builder info = describe(task);
    return task.episode() == 0 ? info : info.setEpisode(task.episode());
  }

  /** Leaves out the {@linkplain OldestWaits wait}, which takes many times as long as the rest. */
  QueueInfo.Builder describeCounts(TaskQueue queue) {
    Counts counts = tables.tallies().of(queue);
    return queue
        .describeSettings()
        .setQuarantined(tables.ledger().quarantine.covers(queue.zone.text()))
        .setCrashLooping(queue.crashLooping)
        .setBlocked(counts.of(TaskState.BLOCKED))
        .setReady(counts.of(READY))
        .setDelayed(counts.of(DELAYED))
        .setClaimed(counts.of(CLAIMED))
        .setOverdue(counts.of(OVERDUE))
        .setDead(counts.of(DEAD))
        .setCompleted(counts.of(COMPLETED))
        .setCancelled(counts.of(CANCELLED));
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
