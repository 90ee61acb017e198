package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import java.util.List;

/**
 * The places in claim order that updates have taken a queue's waiting tasks from, oldest update
 * first. A {@link Listing} tells by them whether it had passed a task. They begin with level 2.
 */
record FormerPlaces(Tables tables) {
  // A queue keeps this many for each waiting task, and this many more if it has any.
  static final int KEPT_PER_TASK = 4;
  static final int KEPT_AT_LEAST = 1_000;

  /**
   * One update.
   *
   * @param event the number of its event
   * @param eventBefore that of the task's previous event
   * @param priority the task's until then
   */
  record Place(Key task, long ticket, long event, long eventBefore, long priority) {
    static Place of(IndexEntry entry) {
      Rank rank = entry.rank();
      return new Place(
          entry.target(), rank.ticket(), rank.queue(), rank.readyMillis(), rank.value());
    }

    private Rank rank() {
      return new Rank(event, priority, eventBefore, ticket);
    }
  }

  /** Like {@link #trim}, it lets no row leave the cache. */
  void add(TaskQueue queue, Place place) {
    tables.indexes().add(Keys.formerPlaces(queue.number), place.rank(), place.task());
    queue.formerPlaces++;
    tables.queues().changed(queue);
    trim(queue);
  }

  /** Must follow each change that leaves the queue with fewer waiting tasks. */
  void trim(TaskQueue queue) {
    long waiting = queue.count(TaskState.READY) + queue.count(TaskState.DELAYED);
    long kept = waiting == 0 ? 0 : KEPT_AT_LEAST + KEPT_PER_TASK * waiting;
    while (queue.formerPlaces > kept) {
      Key index = Keys.formerPlaces(queue.number);
      IndexEntry oldest = Linked.row(tables.indexes().first(index), index);
      tables.indexes().remove(index, oldest.rank());
      queue.formerPlaces--;
      queue.lastDroppedUpdate = waiting == 0 ? 0 : Place.of(oldest).event();
      tables.queues().changed(queue);
    }
  }

  /** Returns those of the updates from that event on. */
  List<Place> list(TaskQueue queue, long fromEvent, int limit) throws Refusal {
    if (queue.lastDroppedUpdate >= fromEvent) {
      throw Refusal.listingFellBehind();
    }
    return tables
        .indexes()
        .list(Keys.formerPlaces(queue.number), Rank.startOfQueue(fromEvent), limit)
        .stream()
        .map(Place::of)
        .toList();
  }
}
