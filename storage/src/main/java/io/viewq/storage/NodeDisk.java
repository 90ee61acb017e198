package io.viewq.storage;

import io.viewq.group.Checkpoint;
import io.viewq.group.detector.PeerMilestones;
import io.viewq.rows.Store;
import io.viewq.storage.disk.CopyRoom;
import io.viewq.storage.store.Forks;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What a node's groups use of its disk. A node has a {@link NodeStorage}, and the simulator has its
 * own, around the same {@link DataDirectory}.
 */
public interface NodeDisk {
  /** Where in the data directory the entries wait that a standby lacks. */
  String SPOOL = "spool";

  /** Returns the node's incarnation, standing and log. */
  DataDirectory directory();

  /** Returns what the node has seen of its peers. What is added is saved within a second or so. */
  PeerMilestones peerMilestones();

  /** Returns a group's store, the same one each time. For any thread. */
  Store store(int group);

  Forks forks();

  /** Returns the groups of which the log or the store holds anything. Call it at start-up. */
  SortedSet<Integer> recoveredGroups();

  /**
   * Deletes a group's journal and state, after which a new replica of it may be started. Call it on
   * the ordering thread, once the replica has departed and its application has stopped.
   *
   * <p>The journal goes first. A crash in between leaves a state without a journal, which is a
   * blank replica; the reverse would look like a damaged disk.
   */
  CompletableFuture<Void> drop(int group);

  /** Makes all writes so far to every store durable. It waits out a full disk. For any thread. */
  CompletableFuture<Void> flushStores();

  /**
   * Makes a durable copy of a group, and returns where it is, for people. It fails rather than fill
   * the disk.
   *
   * @param room is reserved first
   * @param undelivered the log's entries that follow the state
   */
  CompletableFuture<String> setAside(
      int group, CopyRoom.Request room, OutrankedCopies.Filler state, List<byte[]> undelivered);

  /** Runs work that blocks, and writes with {@link #setTasksAside}, in turn with those copies. */
  CompletableFuture<Void> listAside(Runnable work);

  /**
   * Returns the latest {@linkplain io.viewq.group.Split#isBackup backup} of each group that has
   * been set aside here.
   */
  default CompletableFuture<Map<Integer, Checkpoint>> backupsSetAside() {
    return CompletableFuture.completedFuture(Map.of());
  }

  /**
   * Makes a durable file of tasks, in place of any of that name, unless there are none. It blocks,
   * and returns whether there were any.
   *
   * @param lines gives each line in turn to its argument
   */
  boolean setTasksAside(String name, Consumer<Consumer<byte[]>> lines) throws IOException;

  /** Returns the paths of those files within the data directory. */
  default CompletableFuture<List<String>> tasksSetAside() {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Reads the start of one of those files, and fails for any other path. */
  default CompletableFuture<byte[]> readTasksSetAside(String path, int mostBytes) {
    return CompletableFuture.failedFuture(new IllegalStateException("it keeps no files"));
  }

  /**
   * Copies that backup into the group's store, which must not be in use.
   *
   * @param check sees the backup first, and throws if it is unfit
   */
  default CompletableFuture<Void> loadBackupSetAside(int group, Consumer<Store> check) {
    return CompletableFuture.failedFuture(new IllegalStateException("it keeps no copies"));
  }

  /**
   * Rises while the disk completes writes, the log's or the store's. A sync that waits behind the
   * store's is on a busy disk, not a stuck one.
   */
  long diskProgress();

  /** Returns whether space is so short that enqueues should be refused. Cheap, for any thread. */
  boolean isDiskLow();

  DiskSpace space();

  /** See {@link io.viewq.storage.store.RocksStores#storedBytes}. */
  long storedBytes(int group);

  /** See {@link io.viewq.storage.store.RocksStores#isStateInTheWay}. */
  boolean isStateInTheWay(int group);
}
