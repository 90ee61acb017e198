package io.viewq.state.tasks;

import io.viewq.rows.Key;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Adds up one count of some zones' queues. There may be millions, so it takes them a slice at a
 * time while the group goes on, and follows the changes to those that it has passed.
 */
final class QueueSum {
  /** A slice ends after the list with which it has read this many rows. */
  private static final int QUEUES_PER_LIST = 128;

  /** Passing over other zones' queues reads no row. */
  private static final int LISTS_PER_SLICE = 32;

  private final Key index;
  private final Predicate<String> takesZone;
  private final ToLongFunction<TaskQueue> countOf;

  /** Where the next slice begins, or null after the last. */
  private @Nullable Rank next = Rank.LOWEST;

  private long total;

  /** Takes an index in {@link ZoneOrder} that has every queue whose count is not 0. */
  QueueSum(Key index, Predicate<String> takesZone, ToLongFunction<TaskQueue> countOf) {
    this.index = index;
    this.takesZone = takesZone;
    this.countOf = countOf;
  }

  boolean isWhole() {
    return next == null;
  }

  long total() {
    return total;
  }

  /** Must hear of each change to a queue's count. */
  void noteChange(TaskQueue queue, long change) {
    if (takesZone.test(queue.zone.text())
        && (next == null || queue.rankAmongAll().isBefore(next))) {
      total += change;
    }
  }

  void addSlice(Tables tables) {
    int rowsLeft = QUEUES_PER_LIST;
    for (int left = LISTS_PER_SLICE; left > 0 && rowsLeft > 0 && next != null; left--) {
      tables.room().make();
      List<IndexEntry> queues = tables.indexes().list(index, next, QUEUES_PER_LIST);
      next = queues.size() < QUEUES_PER_LIST ? null : queues.getLast().rank().next();
      for (IndexEntry queue : queues) {
        if (takesZone.test(queue.target().fields().text())) {
          rowsLeft--;
          total += countOf.applyAsLong(tables.queues().peek(queue.target()));
        }
      }
    }
  }
}
