package io.viewq.state.tasks;

import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * Gives each task that is held as an era begins a token of that era. Lost entries may have given
 * its lock to another device, so its token must be above any from before, and the old one stale. It
 * keeps its holder, its lock, its lease and its place in the order of claims.
 *
 * <p>No task can be claimed before it ends, since the {@link Quarantine} lasts at least as long.
 *
 * @param lastOldTicket the tasks with tickets up to this are yet to be renewed
 * @param from the rank of the next queue, whose whole zone is renewed with it
 */
record TokenRenewal(long era, long lastOldTicket, Rank from) implements Job {
  static TokenRenewal ofAll(Ledger ledger) {
    return new TokenRenewal(ledger.quarantine.era(), ledger.lastTicket(), Rank.LOWEST);
  }

  @Override
  public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    Ledger ledger = tables.ledger();
    long ticketBefore = ledger.lastTicket();
    tables.room().settleClaims();
    IndexEntry queue = tables.indexes().ceiling(Keys.allQueues(), from);
    while (queue != null && tables.budget().takeStep()) {
      tables.room().make();
      if (!renewOldest(tables, queue.target().fields().text(), nowMillis)) {
        queue = tables.indexes().ceiling(Keys.allQueues(), queue.rank().next());
      }
    }
    if (ledger.lastTicket() != ticketBefore) {
      tables.bulk().all().forEach(it -> it.noteNewTokens(ledger.lastTicket()));
    }
    if (queue != null) {
      return new TokenRenewal(era, lastOldTicket, queue.rank());
    } else if (era != ledger.quarantine.era()) {
      // Another era began meanwhile. To begin again only now keeps the order of the claims.
      return ofAll(ledger);
    }
    ledger.quarantine.noteTokensRenewed();
    return null;
  }

  /** Returns whether the zone had a task left. That then moves to the end of the zone's index. */
  private boolean renewOldest(Tables tables, String zone, long nowMillis) {
    IndexEntry oldest = tables.indexes().first(Keys.heldIn(Name.of(zone)));
    if (oldest == null || oldest.rank().value() > lastOldTicket) {
      return false;
    }
    TaskIndexing indexing = new TaskIndexing(tables);
    Task task = tables.live().get(oldest);
    indexing.unfile(task);
    long formerTicket = task.ticket;
    task.ticket = tables.ledger().nextTicket();
    tables.locks().allOf(task).forEach(lock -> lock.noteNewToken(task, formerTicket));
    indexing.file(task, nowMillis);
    tables.room().settleClaims();
    return true;
  }

  @Override
  public void write(RowWriter out) {
    from.write(out.unsigned(TOKEN_RENEWAL).unsigned(era).unsigned(lastOldTicket));
  }

  static TokenRenewal read(RowReader in) {
    return new TokenRenewal(in.unsigned(), in.unsigned(), Rank.read(in));
  }
}
