package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.store.Store;
import io.viewq.dispatch.store.Table;

/**
 * Tells a lock that many tasks share from one that has a single task, without a look-up. A lane
 * spares claims the tasks behind a held lock, but costs a random read of the store at each end of a
 * task's life. So only a task whose lock was seen lately goes straight into a lane.
 *
 * <p>A wrong guess changes no answer, but it does change the work of a later entry. So the filters
 * are part of the replicated state, and {@link Key#hashCode} is part of its format.
 */
final class RecentLocks {
  private KeyFilter newer;
  private KeyFilter older;
  private boolean isChanged;

  RecentLocks(Store store, int capacity) {
    newer = new KeyFilter(capacity);
    older = new KeyFilter(capacity);
    byte[] row = store.get(Table.ROWS, Keys.RECENT_LOCKS.bytes());
    if (row != null) {
      RowReader in = new RowReader(row);
      newer.read(in);
      older.read(in);
    }
  }

  /** Notes that a task with the lock has become ready, and returns whether another lately did. */
  boolean note(String zone, String lock) {
    Key key = Keys.lockHolder(zone, lock);
    if (!newer.lacks(key)) {
      return true;
    }
    boolean isRecent = !older.lacks(key);
    if (newer.isFull()) {
      KeyFilter oldest = older;
      older = newer;
      newer = oldest;
      newer.clear();
    }
    newer.add(key);
    isChanged = true;
    return isRecent;
  }

  void writeBack(Changes changes) {
    if (isChanged) {
      RowWriter out = new RowWriter();
      newer.write(out);
      older.write(out);
      changes.put(Table.ROWS, Keys.RECENT_LOCKS.bytes(), out.finish());
      isChanged = false;
    }
  }
}
