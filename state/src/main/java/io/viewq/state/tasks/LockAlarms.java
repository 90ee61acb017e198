package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * The times at which {@link KeptLocks} looks at a lock or a queue again. Each row keeps the rank of
 * its own alarm.
 */
final class LockAlarms {
  private final WatchedIndex alarms;
  private final LockTickets tickets;

  LockAlarms(Indexes indexes, LockTickets tickets) {
    this.alarms = new WatchedIndex(Keys.lockAlarms(), indexes);
    this.tickets = tickets;
  }

  Rank set(Key row, long millis) {
    Rank alarm = Rank.of(millis, tickets.next());
    alarms.add(alarm, row);
    return alarm;
  }

  void remove(Rank alarm) {
    alarms.remove(alarm);
  }

  long nextMillis() {
    IndexEntry first = alarms.first();
    return first == null ? Long.MAX_VALUE : first.rank().value();
  }

  /** Returns the key of the row whose alarm comes first. There must be one. */
  Key firstRow() {
    return Linked.row(alarms.first(), alarms.key).target();
  }

  static void write(@Nullable Rank alarm, RowWriter out) {
    out.flag(alarm != null);
    if (alarm != null) {
      out.unsigned(alarm.value()).unsigned(alarm.ticket());
    }
  }

  static @Nullable Rank read(RowReader in) {
    return in.flag() ? Rank.of(in.unsigned(), in.unsigned()) : null;
  }
}
