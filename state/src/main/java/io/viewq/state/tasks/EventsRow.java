package io.viewq.state.tasks;

import io.viewq.group.Checkpoint;
import io.viewq.rows.Key;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.RowCache;
import io.viewq.rows.Table;
import io.viewq.state.events.EventLog;

/** The row that says which events a group keeps. */
public final class EventsRow {
  public static final Key KEY = Key.tagged(Keys.EVENTS).build();

  private EventsRow() {}

  /** Returns for how long at least the group with that row had kept events, by that group time. */
  public static long keptMillis(byte[] row, long groupMillis) {
    MemoryStore store = new MemoryStore();
    store.write(Checkpoint.ORIGIN, changes -> changes.put(Table.ROWS, KEY.bytes(), row));
    return new EventLog(new RowCache(store, 0), Keys.EVENTS, 0).keptMillisAt(groupMillis);
  }
}
