package io.viewq.storage;

import io.viewq.dispatch.store.Store;
import io.viewq.group.Clock;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A real node's log, store and witness, with the threads that do their I/O. */
public final class NodeStorage implements AutoCloseable {
  private NodeStorage() {}

  /**
   * Locks, judges and recovers the data directory, creating it if need be. It blocks.
   *
   * @param ordering see {@link io.viewq.storage.log.LogHost#ordering}; unused before the first
   *     commit
   * @param failed told, on any thread, that the disk has failed or is damaged. It must stop the
   *     node
   * @throws RefusedException if the directory is in use, another node's, or in an unknown format
   */
  public static NodeStorage open(
      StorageConfig config, Clock clock, Executor ordering, Consumer<Throwable> failed)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Returns the node's incarnation, standing and log. */
  public DataDirectory directory() {
    throw new UnsupportedOperationException();
  }

  /** Returns a group's store, the same one each time. For any thread. */
  public Store store(int group) {
    throw new UnsupportedOperationException();
  }

  /** Makes all writes so far to every store durable. It waits out a full disk. For any thread. */
  public CompletableFuture<Void> flushStores() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether space is so short that enqueues should be refused. Cheap, for any thread. */
  public boolean isDiskLow() {
    return false;
  }

  /** Returns the disk's free space, as of a moment ago. Cheap, for any thread. */
  public long freeBytes() {
    return 0;
  }

  /**
   * Call it once no thread uses a journal or a store. What was not synced or flushed may be lost.
   */
  @Override
  public void close() {}
}
