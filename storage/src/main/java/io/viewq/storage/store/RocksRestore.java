package io.viewq.storage.store;

import io.viewq.group.Restore;
import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives a snapshot into files of its own. Committing adds them to the database as a new
 * generation, which one batch then makes the group's.
 */
final class RocksRestore implements Restore {
  private static final Logger LOG = LoggerFactory.getLogger(RocksRestore.class);

  private final Database database;
  private final RocksStore store;
  private final Catalog.Head head;
  private final Executor receiver;
  private final Flusher flusher;
  private final IncomingFiles files;

  private long chunks;
  private long receivedBytes;
  private boolean complete;
  private boolean over;

  RocksRestore(Database database, RocksStore store, Catalog.Head head, StoreThreads threads) {
    this.database = database;
    this.store = store;
    this.head = head;
    this.receiver = threads.receiver();
    this.flusher = threads.flusher();
    this.files = new IncomingFiles(database, head.space());
  }

  @Override
  public CompletableFuture<Void> write(byte[] chunk) {
    return CompletableFuture.runAsync(() -> add(Chunk.decode(chunk), chunk.length), receiver);
  }

  private synchronized void add(Chunk chunk, int sizeBytes) {
    if (over
        || complete
        || chunk.number() != chunks
        || chunk.checkpointIndex() != head.checkpoint().index()
        || chunk.checkpointDigest() != head.checkpoint().digest()) {
      throw new IllegalArgumentException(
          "chunk " + chunk.number() + " is not this snapshot's next");
    }
    if (!database.takeIncoming(sizeBytes, receivedBytes)) {
      throw giveUp(new DiskFullException("the store"));
    }
    try {
      for (Chunk.Row row : chunk.rows()) {
        files.add(row);
      }
      if (chunk.last()) {
        files.finish();
      }
    } catch (RocksDBException e) {
      throw giveUp(RocksErrors.translate(e));
    }
    chunks++;
    receivedBytes += sizeBytes;
    complete = chunk.last();
  }

  /** The database is untouched, so even a full disk costs only this transfer. */
  private UncheckedIOException giveUp(IOException cause) {
    LOG.warn("group {} could not store a snapshot: {}", head.space().group(), cause.getMessage());
    if (cause instanceof DiskFullException) {
      store.snapshotFoundNoRoom();
    }
    return new UncheckedIOException(cause);
  }

  /**
   * The generation's mark is durable before its files are. Otherwise a crash could leave rows that
   * nothing deletes, and the next snapshot would be mixed with them.
   */
  @Override
  public CompletableFuture<Void> commit() {
    return CompletableFuture.runAsync(this::mark, receiver)
        .thenCompose(_ -> flusher.flush())
        .thenRunAsync(this::install, receiver)
        .thenCompose(_ -> flusher.flush());
  }

  private synchronized void mark() {
    if (over || !complete) {
      drop();
      throw new IllegalStateException("the snapshot is not whole");
    }
    over = true;
    database.write(batch -> Catalog.putRestoring(batch, head.space()));
  }

  private synchronized void install() {
    files.ingest();
    store.replace(head);
    LOG.info("group {} installed a snapshot of {} KiB", head.space().group(), receivedBytes >> 10);
  }

  @Override
  public void abandon() {
    receiver.execute(this::drop);
  }

  private synchronized void drop() {
    if (!over) {
      files.delete();
    }
    over = true;
  }

  /** Deletes a generation that was never committed. */
  static void discard(Database database, KeySpace space) {
    database.write(
        batch -> {
          batch.drop(space);
          Catalog.deleteRestoring(batch, space);
        });
  }
}
