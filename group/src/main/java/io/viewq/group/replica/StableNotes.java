package io.viewq.group.replica;

import io.viewq.group.local.Local;
import io.viewq.group.log.Entry;

/**
 * Notes on disk how far the log is stable, which a log itself says only in a later entry. Without
 * the notes, a recovery after a power cut would leave out each idle group's last operation, and a
 * restart would keep each group's last entry in memory, however large they all are.
 */
final class StableNotes {
  private final Local local;
  private long unnotedBytes;
  private long stableAtLastTick;

  StableNotes(Local local) {
    this.local = local;
  }

  void onStable(Entry entry) {
    unnotedBytes += entry.size();
    if (unnotedBytes > local.tuning().batchBytes()) {
      note();
    }
  }

  /** Waits for a whole tick without news, since a busier group's next entry says the same. */
  void tick() {
    if (local.log().stable() != stableAtLastTick) {
      stableAtLastTick = local.log().stable();
    } else if (unnotedBytes > 0) {
      note();
    }
  }

  private void note() {
    unnotedBytes = 0;
    local.state().noteStable(local.log().outline().markAt(local.log().stable()));
  }
}
