package io.viewq.state.tasks;

import io.viewq.rows.Key;
import org.jspecify.annotations.Nullable;

/**
 * The ready and delayed tasks of one lock in one queue, in claim order. They are that queue's part
 * of its {@link LockLanes}. Entries come and go ranked as in {@link Offers}.
 */
record LockQueue(LockLanes all, TaskQueue queue) {
  /**
   * What a lane shows to claims.
   *
   * @param task the first in claim order that is ready, or else the first to become ready
   * @param notice warns of more urgent tasks that are still delayed. It becomes ready with the
   *     earliest of them, and none of them ranks before it.
   */
  record Front(IndexEntry task, @Nullable IndexEntry notice) {}

  /** Like the next, it takes the one of the two indexes that is for that task. */
  void add(Key index, IndexEntry task) {
    all.indexes().add(index, task.rank().inQueue(queue.number), task.target());
  }

  void remove(Key index, IndexEntry task) {
    all.indexes().remove(index, task.rank().inQueue(queue.number));
  }

  boolean isEmpty() {
    return firstReadyBy(Long.MAX_VALUE) == null;
  }

  /** Returns the front once the delays up to that time have ended. */
  @Nullable Front front(long millis) {
    IndexEntry head = firstReadyBy(Long.MAX_VALUE);
    if (head == null) {
      return null;
    } else if (head.rank().readyMillis() <= millis) {
      return new Front(head, null);
    }
    long earliestMillis = earliestBefore(Rank.startOfQueue(queue.number + 1));
    IndexEntry task = Linked.row(firstReadyBy(Math.max(millis, earliestMillis)), all.sole());
    if (task.isAt(head)) {
      return new Front(head, null);
    }
    long overtakenMillis = earliestBefore(task.rank().inQueue(queue.number));
    return new Front(task, new IndexEntry(head.rank().readyAt(overtakenMillis), head.target()));
  }

  private @Nullable IndexEntry firstReadyBy(long millis) {
    IndexEntry entry = all.ceiling(Rank.startOfQueue(queue.number), millis);
    return entry == null || entry.rank().queue() != queue.number
        ? null
        : new IndexEntry(entry.rank().inQueue(0), entry.target());
  }

  private long earliestBefore(Rank end) {
    return all.earliestMillis(Rank.startOfQueue(queue.number), end);
  }
}
