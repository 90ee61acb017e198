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
  /** Enough that few ids share a cell with another that was created while they were in flight. */
  private static final int MOST_CELLS = 1 << 14;

  /** A node with many groups gives each less. */
  private static final int CACHE_BYTES_PER_CELL = 128;

  private final Ledger ledger;

  /** By the hash of a task's key, the first ticket of the newest such task. */
  private final long[] tickets;

  /** Nothing is known of the tasks that were created up to this ticket. */
  private long horizon;

  Births(Ledger ledger, long cacheBytes) {
    this.tickets =
        new long
            [Integer.highestOneBit(Math.clamp(cacheBytes / CACHE_BYTES_PER_CELL, 1, MOST_CELLS))];
    this.ledger = ledger;
    forgetAll();
  }

  /** Must hear of every new task, before it gets its ticket. */
  void note(Key task) {
    tickets[cellOf(task)] = ledger.lastTicket() + 1;
  }

  /** Whether it is certain that no task with that key has been created since the ticket. */
  boolean isNoneSince(long ticket, Key task) {
    return horizon < ticket && ticket <= ledger.lastTicket() && tickets[cellOf(task)] <= ticket;
  }

  /** Stops relying on what senders saw up to now. */
  void forgetAll() {
    horizon = ledger.lastTicket();
  }

  private int cellOf(Key task) {
    return task.hashCode() & (tickets.length - 1);
  }
}
