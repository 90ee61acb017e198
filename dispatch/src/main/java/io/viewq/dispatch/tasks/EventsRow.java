package io.viewq.dispatch.tasks;

import io.viewq.dispatch.events.EventLog;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.MemoryStore;
import io.viewq.dispatch.store.RowCache;
import io.viewq.dispatch.store.Table;
import io.viewq.group.Checkpoint;

/** The row that says which events a group keeps. */
public final class EventsRow {
  public static final Key KEY = Key.tagged(Keys.EVENTS).build();

  private EventsRow() {}

  /** Returns for how long at least the group with that row had kept events, by that group time. */
  public static long keptMillis(byte[] row, long groupMillis) {
    MemoryStore store = new MemoryStore();
    store.write(Checkpoint.ORIGIN, changes -> changes.put(Table.ROWS, KEY.bytes(), row));
    return new EventLog(new RowCache(store, 0), Keys.EVENTS, 0, 0).keptMillisAt(groupMillis);
  }
}
