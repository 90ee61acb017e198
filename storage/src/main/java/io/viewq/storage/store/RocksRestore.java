package io.viewq.storage.store;

import io.viewq.group.Restore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Receives a snapshot into a generation of its own, which one batch then makes the group's. All the
 * work is on the receiving thread, so abandoning never races a write.
 */
final class RocksRestore implements Restore {
  private final Database database;
  private final RocksStore store;
  private final Catalog.Head head;
  private final Executor receiver;
  private final Flusher flusher;
  private long chunks;
  private boolean complete;
  private boolean over;

  RocksRestore(Database database, RocksStore store, Catalog.Head head, StoreThreads threads) {
    this.database = database;
    this.store = store;
    this.head = head;
    this.receiver = threads.receiver();
    this.flusher = threads.flusher();
  }

  @Override
  public CompletableFuture<Void> write(byte[] chunk) {
    return CompletableFuture.runAsync(() -> add(Chunk.decode(chunk)), receiver);
  }

  private void add(Chunk chunk) {
    if (over
        || complete
        || chunk.number() != chunks
        || chunk.checkpointIndex() != head.checkpoint().index()
        || chunk.checkpointDigest() != head.checkpoint().digest()) {
      throw new IllegalArgumentException(
          "chunk " + chunk.number() + " is not this snapshot's next");
    }
    database.write(
        batch -> {
          Catalog.putRestoring(batch, head.space());
          for (Chunk.Row row : chunk.rows()) {
            batch.put(row.table(), head.space().qualify(row.key()), row.value());
          }
        });
    chunks++;
    complete = chunk.last();
  }

  @Override
  public CompletableFuture<Void> commit() {
    return CompletableFuture.runAsync(this::install, receiver).thenCompose(_ -> flusher.flush());
  }

  private void install() {
    if (over || !complete) {
      drop();
      throw new IllegalStateException("the snapshot is not whole");
    }
    over = true;
    store.replace(head);
  }

  @Override
  public void abandon() {
    receiver.execute(this::drop);
  }

  private void drop() {
    if (!over && chunks > 0) {
      discard(database, head.space());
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
