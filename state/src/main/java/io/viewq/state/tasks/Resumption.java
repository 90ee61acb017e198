package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts the opening of a session against each task that its worker holds. A task that crashes its
 * device is resumed and extended at each start, and so would never become overdue or dead.
 *
 * @param number tells it from the worker's others
 * @param fromTicket the claims before this one have been counted
 * @param endTicket this and later claims were made after the opening
 */
record Resumption(String zone, String worker, long number, long fromTicket, long endTicket)
    implements Job {
  /** A read allows for this many of a worker's openings that have not been counted to the end. */
  private static final int MOST_UNFINISHED = 100;

  /** Leaves a job only if the worker holds very many tasks, or the entry has no room. */
  static void begin(Tables tables, String zone, String worker) {
    tables.budget().allowSteps(tables.budget().hasRoom() ? Integer.MAX_VALUE : 1);
    IndexEntry left = new Resumption(zone, worker, 0, 0, Long.MAX_VALUE).countSome(tables);
    if (left != null) {
      long endTicket = tables.ledger().lastTicket() + 1;
      IndexEntry last =
          tables.indexes().floor(Keys.resumptions(zone, worker), Rank.startOfQueue(Long.MAX_VALUE));
      long number = last == null ? 0 : last.rank().queue() + 1;
      tables
          .jobs()
          .add(new Resumption(zone, worker, number, left.rank().ticket(), endTicket).noted(tables));
    }
  }

  /** Returns what gives the count of one of the worker's tasks, as it will be once its jobs end. */
  static ToIntFunction<Task> countsOf(Tables tables, String zone, String worker) {
    List<IndexEntry> spans =
        tables.jobs().isEmpty()
            ? List.of()
            : tables.indexes().list(Keys.resumptions(zone, worker), Rank.LOWEST, MOST_UNFINISHED);
    return task -> {
      int resumed = task.resumed;
      for (IndexEntry span : spans) {
        resumed += span.rank().value() <= task.ticket && task.ticket < span.rank().ticket() ? 1 : 0;
      }
      return resumed;
    };
  }

  @Override
  public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    tables.indexes().remove(Keys.resumptions(zone, worker), span());
    IndexEntry left = countSome(tables);
    return left == null
        ? null
        : new Resumption(zone, worker, number, left.rank().ticket(), endTicket).noted(tables);
  }

  @Override
  public void write(RowWriter out) {
    out.unsigned(RESUMPTION)
        .text(zone)
        .text(worker)
        .unsigned(number)
        .unsigned(fromTicket)
        .unsigned(endTicket);
  }

  static Resumption read(RowReader in) {
    return new Resumption(in.text(), in.text(), in.unsigned(), in.unsigned(), in.unsigned());
  }

  private Rank span() {
    return new Rank(number, fromTicket, 0, endTicket);
  }

  private Resumption noted(Tables tables) {
    Key index = Keys.resumptions(zone, worker);
    tables.indexes().add(index, span(), index);
    return this;
  }

  /** Returns the first claim for which no step was left. */
  private @Nullable IndexEntry countSome(Tables tables) {
    tables.room().settleClaimsOf(Name.of(worker));
    Key index = Keys.heldBy(Name.of(zone), Name.of(worker));
    IndexEntry claim = tables.indexes().ceiling(index, Rank.ofTicket(fromTicket));
    while (claim != null && claim.rank().ticket() < endTicket) {
      if (!tables.budget().takeStep()) {
        return claim;
      }
      tables.room().make();
      tables.budget().spendOnTask();
      Task task = tables.live().get(claim);
      tables.held().resume(task);
      tables.live().changed(task);
      claim = tables.indexes().ceiling(index, claim.rank().next());
    }
    return null;
  }
}
