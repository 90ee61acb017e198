package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;

/**
 * Lets one replica look a new id up for all. The store is slow to find that it lacks an id, so only
 * the sender of an enqueue asks it, and says at which ticket the id was free. It is still free
 * unless such a task has been created since, and this class can nearly always rule that out.
 *
 * <p>Where it cannot, the id is looked up after all. So no answer depends on it, and it is not
 * stored.
 */
final class Births {
  /** The filters then reach back as far as a bulk load may have in flight. */
  private static final int MOST_TASKS = 32_768;

  /** A node with many groups gives each less. */
  private static final int CACHE_BYTES_PER_TASK = 64;

  private final Ledger ledger;

  // The keys of the latest tasks, and of those before them.
  private KeyFilter newer;
  private KeyFilter older;

  /** The newer filter has the tasks that were created after this ticket. */
  private long newerSince;

  /** Nothing is known of the tasks that were created up to this ticket. */
  private long horizon;

  Births(Ledger ledger, long cacheBytes) {
    int tasks = Math.clamp(cacheBytes / CACHE_BYTES_PER_TASK, 4, MOST_TASKS);
    this.newer = new KeyFilter(tasks);
    this.older = new KeyFilter(tasks);
    this.ledger = ledger;
    forgetAll();
  }

  /** Must hear of every new task, before it gets its ticket. */
  void note(Key task) {
    if (newer.isFull()) {
      beginNewFilter();
    }
    newer.add(task);
  }

  /** Whether it is certain that no task with that key has been created since the ticket. */
  boolean isNoneSince(long ticket, Key task) {
    return horizon < ticket
        && ticket <= ledger.lastTicket()
        && newer.lacks(task)
        && (newerSince <= ticket || older.lacks(task));
  }

  /** Stops relying on what senders saw up to now. */
  void forgetAll() {
    horizon = ledger.lastTicket();
  }

  private void beginNewFilter() {
    KeyFilter oldest = older;
    oldest.clear();
    older = newer;
    newer = oldest;
    horizon = Math.max(horizon, newerSince);
    newerSince = ledger.lastTicket();
  }
}
