package io.viewq.storage.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewq.group.Restore;
import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives a snapshot as a new generation, which one batch then makes the group's.
 *
 * <p>Large values go through the memtables like any others, since only flushes and compactions make
 * blob files. Small rows cost much less in {@link IncomingFiles}, once there are many. So does
 * giving up, so everything goes there when the disk is nearly full.
 */
final class RocksRestore implements Restore {
  private static final Logger LOG = LoggerFactory.getLogger(RocksRestore.class);

  /** Adopting a file stops all writes for a sync, which fewer small rows are not worth. */
  private static final long FEW_ROWS_BYTES = 4 << 20;

  private final Database database;
  private final RocksStore store;
  private final Catalog.Head head;
  private final Executor receiver;
  private final Flusher flusher;
  private final IncomingFiles files;

  private long chunks;
  private long receivedBytes;
  private long smallRowBytes;
  private boolean hadAmpleRoom = true;
  private boolean isInDatabase;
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
      store(chunk.rows());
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

  private void store(List<Chunk.Row> rows) throws RocksDBException {
    hadAmpleRoom &= database.hasAmpleRoom();
    List<Chunk.Row> forMemtables = new ArrayList<>();
    for (Chunk.Row row : rows) {
      boolean isSmall = !database.hasBlobs(row.table());
      smallRowBytes += isSmall ? row.sizeBytes() : 0;
      if (!hadAmpleRoom || (isSmall && smallRowBytes > FEW_ROWS_BYTES)) {
        files.add(row);
      } else {
        forMemtables.add(row);
      }
    }
    if (!forMemtables.isEmpty()) {
      isInDatabase = true;
      KeySpace space = head.space();
      database.writeAtFlushPace(
          batch -> {
            forMemtables.forEach(
                row -> batch.put(row.table(), space.qualify(row.key()), row.value()));
            Catalog.putRestoring(batch, space);
          });
    }
  }

  /** The group's own rows are untouched, so even a full disk costs only this transfer. */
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
        .thenCompose(_ -> files.isEmpty() ? completedFuture(null) : flusher.flush())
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
      if (isInDatabase) {
        discard(database, head.space());
      }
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
