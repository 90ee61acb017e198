package io.viewq.state.tasks;

import java.util.List;

/**
 * Has the store fetch the tasks at the head of one queue before they are claimed. Tasks are stored
 * by id, so in a deep backlog each claim may need a block of its own from the disk, and a group
 * that waited for those one at a time could serve only a thousand or two a second.
 *
 * <p>This is a guess, and is not stored. No answer depends on it.
 */
final class ReadAhead {
  private static final int MOST_TASKS = 64;

  /** Grows with each uncached task, so that a queue that is seldom claimed from wastes little. */
  private int depth;

  /** How many of the first offers have been asked for, unless others have since come between. */
  private int asked;

  /** Must hear of each offer that a claim reaches, before its task is read. */
  void reach(IndexEntry offer, TaskQueue queue, Tables tables) {
    asked = Math.max(asked - 1, 0);
    if (tables.live().isCached(offer)) {
      return;
    }
    if (asked < depth / 2) {
      List<IndexEntry> head = tables.offers().head(queue, offer.rank(), 1 + depth);
      if (1 + asked < head.size()) {
        tables.live().prefetch(head.subList(1 + asked, head.size()));
      }
      asked = head.size() - 1;
    }
    depth = Math.min(depth + 1, MOST_TASKS);
  }
}
