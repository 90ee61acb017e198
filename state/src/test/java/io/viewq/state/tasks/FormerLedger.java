package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.Arrays;

/** Makes a store look as if release 0.3.0 had written it last. */
public final class FormerLedger {
  private FormerLedger() {}

  /** Cuts the ledger back to that release's fields. */
  public static void cutBack(Store store, long keepMillis) {
    byte[] row = store.get(Table.ROWS, Keys.LEDGER.bytes());
    for (int length = row.length; !asksForRepair(store, keepMillis); length--) {
      byte[] cut = Arrays.copyOf(row, length);
      store.write(store.checkpoint(), changes -> changes.put(Table.ROWS, Keys.LEDGER.bytes(), cut));
    }
  }

  private static boolean asksForRepair(Store store, long keepMillis) {
    try {
      return TaskBoard.needsLockRepair(store, keepMillis);
    } catch (Invariant.Violation _) {
      return false; // The row ends among the newer fields.
    }
  }
}
