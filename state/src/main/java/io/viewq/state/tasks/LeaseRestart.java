package io.viewq.state.tasks;

import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * Lets the leases of resumed zones end again, by putting their queues' {@linkplain
 * Timetable#suspend suspended} alarms back.
 *
 * @param from the rank of the next of those alarms
 */
record LeaseRestart(Rank from) implements Job {
  @Override
  public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    Timetable leases = tables.leases();
    IndexEntry alarm = leases.suspendedFrom(from);
    while (alarm != null && tables.budget().takeStep()) {
      tables.room().make();
      if (!tables.ledger().quarantine.covers(alarm.target().fields().text())) {
        leases.endSuspension(tables.queues().get(alarm.target()));
      }
      alarm = leases.suspendedFrom(alarm.rank().next());
    }
    return alarm == null ? null : new LeaseRestart(alarm.rank());
  }

  @Override
  public void write(RowWriter out) {
    from.write(out.unsigned(LEASE_RESTART));
  }
}
