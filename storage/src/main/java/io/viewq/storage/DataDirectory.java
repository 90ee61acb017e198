package io.viewq.storage;

import io.viewq.group.Incarnation;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.DiskHistory;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.RefusedException;
import io.viewq.storage.identity.SyncMark;
import io.viewq.storage.identity.Witness;
import io.viewq.storage.log.LogHost;
import io.viewq.storage.log.LogLimits;
import io.viewq.storage.log.SharedLog;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A node's disk once start-up has judged it.
 *
 * @param reason why the node has this standing, for people
 * @param mark is written after each batch. Whoever wants that to outlast a power cut syncs it
 */
public record DataDirectory(
    Incarnation incarnation,
    DiskCondition standing,
    String reason,
    SharedLog log,
    Admissions admissions,
    SyncMark mark) {
  /** All that start-up uses of the world outside. */
  public record Setup(
      Owner owner,
      Disk disk,
      Witness witness,
      SavedState state,
      RandomGenerator random,
      LogLimits limits,
      LogHost host) {}

  /** Like {@link #open(Setup, Executor, DiskHistory)}, on the caller's thread alone. */
  public static DataDirectory open(Setup setup) throws IOException {
    return open(setup, Runnable::run, DiskHistory.EMPTY);
  }

  /**
   * Recovers the log and opens the state, blocking.
   *
   * @param readers reads the log's segments, several at once if it can
   * @param history what the node has noted of its disks outside the data directory
   * @throws RefusedException if the directory is another node's, or in an unknown format
   */
  public static DataDirectory open(Setup setup, Executor readers, DiskHistory history)
      throws IOException {
    return new Startup(setup, readers, history).run();
  }
}
