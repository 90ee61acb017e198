package io.viewq.state.tasks;

import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/** Forgets the capacities of the locks in the zones that a split has given to another group. */
record CapacityPurge(Rank from) implements Job {
  static void begin(Tables tables) {
    if (!tables.indexes().isEmpty(Keys.capacities())) {
      tables.jobs().add(new CapacityPurge(Rank.LOWEST));
    }
  }

  @Override
  public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    IndexEntry next = tables.indexes().ceiling(Keys.capacities(), from);
    while (next != null && tables.budget().takeStep()) {
      tables.room().make();
      Locks.Lock lock = tables.locks().at(next.target());
      if (tables.ledger().splits.isSplitOff(lock.zone.text())) {
        lock.setCapacity(LockRow.DEFAULT_CAPACITY);
      }
      next = tables.indexes().ceiling(Keys.capacities(), next.rank().next());
    }
    return next == null ? null : new CapacityPurge(next.rank());
  }

  @Override
  public void write(RowWriter out) {
    from.write(out.unsigned(CAPACITY_PURGE));
  }
}
