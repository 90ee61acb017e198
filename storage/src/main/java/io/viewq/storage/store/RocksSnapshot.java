package io.viewq.storage.store;

import io.viewq.group.Checkpoint;
import io.viewq.rows.Cursor;
import io.viewq.rows.ReadableSnapshot;
import io.viewq.rows.Table;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/** Streams one group's rows. */
final class RocksSnapshot implements ReadableSnapshot {
  private final Database database;
  private final Catalog.Head head;
  private final Executor sender;
  private final Throttle throttle;
  private final CompletableFuture<org.rocksdb.Snapshot> frozen;
  private final RowWalk walk;
  private long chunks;
  private boolean closed;

  RocksSnapshot(
      Database database,
      CompletableFuture<org.rocksdb.Snapshot> frozen,
      Catalog.Head head,
      List<Table> tables,
      StoreThreads threads) {
    this.database = database;
    this.head = head;
    this.walk = new RowWalk(database, head.space(), tables, this::readOptions);
    this.sender = threads.sender();
    this.throttle = threads.throttle();
    this.frozen = frozen;
  }

  @Override
  public Checkpoint checkpoint() {
    return head.checkpoint();
  }

  private ReadOptions readOptions() {
    return new ReadOptions().setSnapshot(frozen.join());
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try (ReadOptions options = readOptions()) {
      return database.rocks().get(database.family(table), options, head.space().qualify(key));
    } catch (RocksDBException e) {
      throw database.fail(e);
    }
  }

  @Override
  public Cursor scan(Table table, byte[] from, byte[] to) {
    KeySpace space = head.space();
    return new RocksCursor(database, table, readOptions(), space.qualify(from), space.qualify(to));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> next() {
    return frozen.thenApplyAsync(_ -> readChunk(), sender);
  }

  private synchronized Optional<byte[]> readChunk() {
    if (closed) {
      throw new IllegalStateException("the snapshot is closed");
    }
    if (walk.hasEnded()) {
      return Optional.empty();
    }
    List<Chunk.Row> rows = walk.nextPart();
    byte[] chunk =
        new Chunk(checkpoint().index(), checkpoint().digest(), chunks++, walk.hasEnded(), rows)
            .encode();
    throttle.pass(chunk.length);
    return Optional.of(chunk);
  }

  @Override
  public void close() {
    var _ = frozen.thenAcceptAsync(this::release, sender);
  }

  private synchronized void release(org.rocksdb.Snapshot taken) {
    if (!closed) {
      closed = true;
      database.rocks().releaseSnapshot(taken);
    }
  }
}
