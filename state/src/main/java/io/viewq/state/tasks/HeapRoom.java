package io.viewq.state.tasks;

import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.UndoLog;

/**
 * Keeps the board within its share of the heap, even in the middle of an entry or an operation.
 * What those change depends on the state: each task can have pages of its own in four indexes. So
 * unwritten rows that outgrow the cache are <em>spilled</em>, which is to write them ahead of their
 * checkpoint. Each replica spills when it must, and no answer depends on it.
 *
 * <p>Blocks of events and finished tasks always go ahead. They would fill a busy group's cache
 * every few seconds, and a write-back for room must index all claims and store each busy row
 * singly.
 *
 * <p>Every loop that can touch many rows calls {@link #make} in each round.
 *
 * @param overrunBytes by how much they may outgrow it first
 */
record HeapRoom(
    RowCache cache,
    long overrunBytes,
    UndoLog undo,
    Ledger ledger,
    Runs runs,
    FreshClaims freshClaims) {
  /** Any row may leave the cache, so the caller must keep none across it. */
  void make() {
    if (needsSpill()) {
      settleClaims();
    }
    spillOrTrim();
  }

  /**
   * Moves all {@link FreshClaims} to the indexes, with the same warning. Their own rows may leave
   * the cache on the way, as nothing changes those before the last is settled.
   */
  void settleClaims() {
    freshClaims.settleSome(Integer.MAX_VALUE, this::spillOrTrim);
  }

  /** The same, for at least that many, if there are so many. */
  void settleSomeClaims(int count) {
    freshClaims.settleSome(count, this::make);
  }

  /** The same, for at least those of that worker. */
  void settleClaimsOf(Name worker) {
    freshClaims.settleHeldBy(worker, this::make);
  }

  /** The same, for at least those whose leases end by that time. */
  void settleClaimsDueBy(long millis) {
    freshClaims.settleDueBy(millis, this::make);
  }

  private boolean needsSpill() {
    return cache.overrunBytes() > overrunBytes;
  }

  private void spillOrTrim() {
    if (cache.hasBlocksToWrite()) {
      cache.store().write(cache.store().checkpoint(), cache::writeBlocks);
    }
    if (needsSpill()) {
      runs.closeAll();
      undo.writeAhead(
          changes -> {
            ledger.writeBack(changes); // Its format stops a release that knows of no undo log.
            cache.spill(changes);
          });
    }
    cache.trim();
  }
}
