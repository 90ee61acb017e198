package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * Work that is too much for one log entry. It is part of the replicated state, so it goes on under
 * any sequencer and needs no caller. See {@link Jobs}.
 *
 * <p>It must do the same on every replica. So its cursor is a {@link Rank}, never a run or a page.
 */
sealed interface Job
    permits TokenRenewal,
        LeaseRestart,
        Cascade,
        Resumption,
        BulkChanges.Rest,
        IndexRemoval,
        CapacityPurge,
        IdleQueueSearch {
  // A job's stored form begins with one of these.
  int IDLE_QUEUE_SEARCH = 1;
  int BULK_OPERATION = 8;
  int INDEX_REMOVAL = 9;
  int RESUMPTION = 10;
  int CASCADE = 11;
  int TOKEN_RENEWAL = 20;
  int LEASE_RESTART = 21;
  int CAPACITY_PURGE = 30;

  /**
   * Goes on for as long as {@link EntryBudget#takeStep} allows, which it does at least once. It may
   * add other jobs.
   *
   * @return what is left to do, or null if nothing is
   */
  @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis);

  void write(RowWriter out);

  static Job read(RowReader in) {
    return switch (in.unsignedInt()) {
      case IDLE_QUEUE_SEARCH -> new IdleQueueSearch(Rank.read(in));
      case TOKEN_RENEWAL -> TokenRenewal.read(in);
      case LEASE_RESTART -> new LeaseRestart(Rank.read(in));
      case CAPACITY_PURGE -> new CapacityPurge(Rank.read(in));
      case CASCADE -> Cascade.read(in);
      case RESUMPTION -> Resumption.read(in);
      case BULK_OPERATION -> new BulkChanges.Rest(in.unsigned());
      case INDEX_REMOVAL -> new IndexRemoval(Key.wrap(in.rest()));
      default -> throw RowReader.malformed("a job is of an unknown kind");
    };
  }
}
