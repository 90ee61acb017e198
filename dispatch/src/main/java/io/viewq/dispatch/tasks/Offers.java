package io.viewq.dispatch.tasks;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each queue's ready tasks in claim order, in two indexes: those <em>offered</em> to claims, and
 * those <em>blocked</em> by a lock, which claims never see. {@link Locks} decides which is which.
 */
final class Offers {
  private final Indexes indexes;
  private final Queues queues;
  private final TaskBoard.Listener listener;

  Offers(Indexes indexes, Queues queues, TaskBoard.Listener listener) {
    this.indexes = indexes;
    this.queues = queues;
    this.listener = listener;
  }

  void offer(TaskQueue queue, IndexEntry task) {
    indexes.add(queue.offeredIndex, task.rank(), task.target());
    queue.offered++;
    queues.changed(queue);
    announce(queue);
  }

  void withdraw(TaskQueue queue, IndexEntry task) {
    indexes.remove(queue.offeredIndex, task.rank());
    queue.offered--;
    queues.changed(queue);
  }

  void block(TaskQueue queue, IndexEntry task) {
    indexes.add(Keys.blocked(queue.number), task.rank(), task.target());
  }

  void unblock(TaskQueue queue, IndexEntry task) {
    indexes.remove(Keys.blocked(queue.number), task.rank());
  }

  @Nullable IndexEntry first(TaskQueue queue) {
    return claimable(queue) == 0 ? null : indexes.first(queue.offeredIndex);
  }

  long claimable(TaskQueue queue) {
    return queue.settings.getPaused() ? 0 : queue.offered;
  }

  /** Tells the listener if the queue has anything for a claim. */
  void announce(TaskQueue queue) {
    if (claimable(queue) > 0) {
      listener.mayHaveWork(queue.zone, queue.name);
    }
  }

  /** Returns up to {@code limit} ready tasks at or above the rank, blocked ones included. */
  List<IndexEntry> list(TaskQueue queue, Rank from, int limit) {
    return Stream.of(queue.offeredIndex, Keys.blocked(queue.number))
        .flatMap(index -> indexes.list(index, from, limit).stream())
        .sorted(Comparator.comparing(IndexEntry::rank))
        .limit(limit)
        .toList();
  }
}
