package io.viewq.importer;

import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.Set;

/**
 * Finds a label's tasks by their contents, since no queue has counted those that came at level 1. A
 * finished task has no contents any more.
 */
final class UncountedTasks {
  /** Every new label pays for this search, so a long backlog of other tasks is not read whole. */
  private static final long MOST_OTHER_BYTES = 4 << 20;

  private static final int PAGE_TASKS = 500;

  private final TaskReader reader;
  private final MadeUpIds ids;
  private long otherBytes;
  private long unmatched;

  UncountedTasks(TaskReader reader, MadeUpIds ids) {
    this.reader = reader;
    this.ids = ids;
  }

  /** Returns at least how many of the label's tasks in those queues match no row. */
  long countUnmatched(Set<Destination> queues) {
    for (Destination to : queues) {
      reader.ask(to.zone(), zone -> zone.queue(to.queue()), queue -> search(to, queue));
    }
    reader.finish();
    return unmatched;
  }

  private void search(Destination to, QueueInfo queue) {
    search(to, TaskState.READY, queue.getReady());
    search(to, TaskState.CLAIMED, queue.getClaimed());
    search(to, TaskState.OVERDUE, queue.getOverdue());
    search(to, TaskState.DELAYED, queue.getDelayed());
    search(to, TaskState.BLOCKED, queue.getBlocked());
    search(to, TaskState.DEAD, queue.getDead());
  }

  private void search(Destination to, TaskState state, long tasks) {
    if (tasks > 0) {
      list(to, ListTasks.newBuilder().setQueue(to.queue()).setState(state).setLimit(PAGE_TASKS));
    }
  }

  private void list(Destination to, ListTasks.Builder next) {
    if (otherBytes >= MOST_OTHER_BYTES || unmatched > 0) {
      return;
    }
    reader.ask(
        to.zone(),
        zone -> zone.tasks(next.build()),
        page -> {
          for (var task : page.getTasksList()) {
            if (!ids.isOfLabel(to, task)) {
              otherBytes += task.getSerializedSize();
            } else if (!ids.hasRowFor(task.getId())) {
              unmatched++;
            }
          }
          if (page.hasNext()) {
            list(to, next.setAfter(page.getNext()));
          }
        });
  }
}
