package io.viewq.state.tasks;

import io.viewq.rows.RowCache;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;

/**
 * Numbers what is parked, kept or reopened. Unlike the {@link Ledger}'s tickets, no client sees
 * them, so tokens do not depend on how tasks happen to be filed.
 */
final class LockTickets {
  /** Tokens rank some of the same things, and are all below this. */
  private static final long FIRST = 1L << 62;

  private final Rows<Long> last;

  LockTickets(RowCache cache) {
    this.last = cache.rows(Table.ROWS, new NumberCodec());
  }

  long next() {
    Long before = last.get(Keys.LAST_LOCK_TICKET);
    long ticket = before == null ? FIRST : before + 1;
    last.put(Keys.LAST_LOCK_TICKET, ticket);
    return ticket;
  }
}
