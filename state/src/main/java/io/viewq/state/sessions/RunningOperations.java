package io.viewq.state.sessions;

import io.viewq.rows.Changes;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operations that have begun, and will get their results in later entries. The task board
 * bounds their number, so they stay on the heap and share one row.
 */
final class RunningOperations {
  private static final Key ROW = Key.tagged(KeyTags.RUNNING).build();

  private final List<RunningOperation> all = new ArrayList<>();
  private boolean hasChanged;

  RunningOperations(Store store) {
    byte[] row = store.get(Table.ROWS, ROW.bytes());
    if (row != null) {
      all.addAll(new RowReader(row).list(RunningOperation::read));
    }
  }

  void add(RunningOperation operation) {
    all.add(operation);
    hasChanged = true;
  }

  @Nullable RunningOperation find(Session session, long seq) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).seq() == seq) {
        return find(session.name(), seq);
      }
    }
    return null;
  }

  @Nullable RunningOperation find(String session, long seq) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).seq() == seq && all.get(i).session().equals(session)) {
        return all.get(i);
      }
    }
    return null;
  }

  @Nullable RunningOperation remove(long number) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).number() == number) {
        hasChanged = true;
        return all.remove(i);
      }
    }
    return null;
  }

  void writeBack(Changes changes) {
    if (hasChanged) {
      RowWriter out = new RowWriter().unsigned(all.size());
      all.forEach(operation -> operation.write(out));
      changes.put(Table.ROWS, ROW.bytes(), out.finish());
      hasChanged = false;
    }
  }
}
