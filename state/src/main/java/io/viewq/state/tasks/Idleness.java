package io.viewq.state.tasks;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/** What {@link Forgetting} keeps in a row that it may forget. */
final class Idleness {
  /** When it last fell idle, by {@link Ledger#keepingClockAt}. */
  long sinceMillis;

  boolean hasAlarm;

  void write(RowWriter out) {
    out.unsigned(sinceMillis).flag(hasAlarm);
  }

  void read(RowReader in) {
    sinceMillis = in.unsigned();
    hasAlarm = in.flag();
  }
}
