package io.viewq.storage.log;

import io.viewq.group.Journal;

/** The node's log. Unless it says otherwise, a method is for the ordering thread alone. */
public final class SharedLog {
  /** Returns a group's journal, the same one each time. */
  public Journal journal(int group) {
    throw new UnsupportedOperationException();
  }

  /**
   * Starts to write what the journals have gathered, unless a write is under way. The host calls it
   * at the end of each turn of its loop, ticks included; it is cheap when there is nothing to do.
   */
  public void commit() {}

  /**
   * Returns whether enough has been written since {@link #checkpointBegun} that the host should
   * write back every group's state, make the store durable and tell the replicas.
   */
  public boolean isCheckpointDue() {
    return false;
  }

  public void checkpointBegun() {}

  /** Returns how long the oldest write that is not synced has waited, or 0. For any thread. */
  public long oldestWaitMillis() {
    return 0;
  }

  /** Returns how much is written but not synced, as of the last commit. For any thread. */
  public long pendingBytes() {
    return 0;
  }

  /** Returns the size of the log's files. For any thread. */
  public long sizeBytes() {
    return 0;
  }

  /** Returns how many batches have ever been synced. For any thread. */
  public long syncs() {
    return 0;
  }

  /** Returns whether writes are waiting for disk space. For any thread. */
  public boolean isOutOfSpace() {
    return false;
  }
}
