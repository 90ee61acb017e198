package io.viewq.dispatch.tasks;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The claims that are not in the indexes yet, oldest first. A claimed task belongs in two, and one
 * that is completed at once would be entered and removed without anyone having looked.
 *
 * <p>Whoever needs those indexes calls {@link HeapRoom#settleClaims} first, and so does a
 * write-back. Until then these tasks are unwritten rows, which stay in the cache.
 */
final class FreshClaims {
  /** Older claims are settled as new ones come, so that a write-back finds few left to do. */
  static final long FRESH_MILLIS = 250;

  private static final int MOST_CLAIMS = 8_192;

  /** A task's place in the list. */
  static final class Entry {
    private final Task task;
    private final long sinceMillis;
    private @Nullable Entry older;
    private @Nullable Entry newer;

    private Entry(Task task, long sinceMillis) {
      this.task = task;
      this.sinceMillis = sinceMillis;
    }
  }

  private final Consumer<Task> index;
  private @Nullable Entry oldest;
  private @Nullable Entry newest;
  private int size;
  private long firstDueMillis = Long.MAX_VALUE;

  /** Takes what enters a task in its indexes. */
  FreshClaims(Consumer<Task> index) {
    this.index = index;
  }

  void add(Task task, long nowMillis) {
    // Two for each that is added, so that the list shrinks without any claim paying for it all.
    for (int i = 0; i < 2 && oldest != null && isStale(oldest, nowMillis); i++) {
      settle(oldest.task);
    }
    Entry entry = new Entry(task, nowMillis);
    task.freshClaim = entry;
    link(newest, entry);
    link(entry, null);
    size++;
    firstDueMillis = Math.min(firstDueMillis, task.dueMillis);
  }

  /** Takes the task out, and returns whether it was here rather than in the indexes. */
  boolean remove(Task task) {
    Entry entry = task.freshClaim;
    if (entry == null) {
      return false;
    }
    task.freshClaim = null;
    link(entry.older, entry.newer);
    if (--size == 0) {
      firstDueMillis = Long.MAX_VALUE;
    }
    return true;
  }

  /** Returns a time before which none of these leases ends. */
  long firstDueMillis() {
    return firstDueMillis;
  }

  /** Moves one to the indexes, and returns whether there was any. */
  boolean settleOldest() {
    if (oldest == null) {
      return false;
    }
    settle(oldest.task);
    return true;
  }

  /** Moves them all, and lets no row leave the cache. */
  void settleAll() {
    while (oldest != null) {
      settle(oldest.task);
    }
  }

  private void settle(Task task) {
    remove(task);
    index.accept(task);
  }

  private boolean isStale(Entry entry, long nowMillis) {
    return size >= MOST_CLAIMS || nowMillis - entry.sinceMillis > FRESH_MILLIS;
  }

  private void link(@Nullable Entry older, @Nullable Entry newer) {
    if (older == null) {
      oldest = newer;
    } else {
      older.newer = newer;
    }
    if (newer == null) {
      newest = older;
    } else {
      newer.older = older;
    }
  }
}
