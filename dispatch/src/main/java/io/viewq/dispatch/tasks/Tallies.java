package io.viewq.dispatch.tasks;

import io.viewq.protocol.wire.TaskState;
import java.util.List;

/**
 * Counts a queue's or a tag's tasks as users see them. Those that a running recall has yet to reach
 * count as cancelled. They are all that match it, less those that it {@linkplain
 * BulkOperation#spared spares}.
 */
record Tallies(Tables tables) {
  Counts of(TaskQueue queue) {
    return filedIn(queue).cancel(recalledIn(queue));
  }

  /** Refuses a tag whose tasks are in more queues than that. */
  Counts of(String zone, String name, int mostQueues) throws Refusal {
    Tag tag = tables.tags().peek(zone, name);
    if (tag == null) {
      return new Counts();
    }
    StateIndex tasks = tables.tags().tasksOf(tag);
    List<BulkOperation> recalls =
        tables.bulk().recallsIn(zone).stream().filter(it -> it.takesTag(name)).toList();
    Counts all =
        new Counts()
            .add(TaskState.COMPLETED, tag.completed)
            .add(TaskState.CANCELLED, tag.cancelled);
    Counts recalled = new Counts();
    int queues = 0;
    for (long part = tasks.firstPartFrom(1); part != 0; part = tasks.firstPartFrom(part + 1)) {
      if (++queues > mostQueues) {
        throw Refusal.tagInTooManyQueues(mostQueues);
      }
      tables.room().make();
      TaskQueue queue = tables.queues().numbered(zone, part);
      Counts counts = countIn(tasks, queue);
      all.add(counts);
      recalls.stream().filter(it -> it.takesQueue(queue.name)).forEach(_ -> recalled.add(counts));
    }
    recalls.forEach(recall -> recalled.subtract(sparedBy(recall, tag.number)));
    return all.cancel(recalled.dropHeld());
  }

  /** Counts the queue's tasks that are cancelled in all but their rows. */
  Counts recalledIn(TaskQueue queue) {
    Counts recalled = new Counts();
    for (BulkOperation recall : tables.bulk().recallsIn(queue.zone)) {
      if (recall.takesQueue(queue.name)) {
        recalled.add(matching(recall, queue)).subtract(sparedBy(recall, queue.number));
      }
    }
    return recalled.dropHeld();
  }

  /** Counts the queue's unfinished tasks that have the operation's tag, if it has one. */
  Counts matching(BulkOperation operation, TaskQueue queue) {
    if (operation.tag == null) {
      return unfinishedIn(queue);
    }
    Tag tag = tables.tags().peek(operation.zone, operation.tag);
    return tag == null ? new Counts() : countIn(tables.tags().tasksOf(tag), queue);
  }

  private Counts filedIn(TaskQueue queue) {
    return unfinishedIn(queue)
        .add(TaskState.COMPLETED, queue.count(TaskState.COMPLETED))
        .add(TaskState.CANCELLED, queue.count(TaskState.CANCELLED));
  }

  private Counts unfinishedIn(TaskQueue queue) {
    long ripe = tables.delays().countDueBy(queue, tables.ledger().delaysEndedMillis);
    long overdue = queue.count(TaskState.OVERDUE);
    return new Counts()
        .add(TaskState.READY, queue.count(TaskState.READY) + ripe)
        .add(TaskState.DELAYED, queue.count(TaskState.DELAYED) - ripe)
        .add(TaskState.CLAIMED, queue.count(TaskState.CLAIMED) - overdue)
        .add(TaskState.OVERDUE, overdue)
        .add(TaskState.BLOCKED, queue.count(TaskState.BLOCKED))
        .add(TaskState.DEAD, queue.count(TaskState.DEAD));
  }

  private Counts countIn(StateIndex ofTag, TaskQueue queue) {
    return ofTag.count(
        queue.number, tables.ledger().delaysEndedMillis, queue.passedMillis(TaskState.CLAIMED));
  }

  private Counts sparedBy(BulkOperation recall, long part) {
    return tables
        .bulk()
        .sparedBy(recall)
        .count(part, tables.ledger().delaysEndedMillis, /* leasesEndedMillis= */ 0);
  }
}
