package io.viewq.storage.store;

import io.viewq.dispatch.store.Cursor;
import io.viewq.dispatch.store.Table;
import io.viewq.group.Checkpoint;
import io.viewq.group.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.rocksdb.ReadOptions;

/**
 * Streams one group's rows. Each chunk opens its own iterator: one that lasted would pin memtables
 * for the whole transfer.
 */
final class RocksSnapshot implements Snapshot {
  private static final int CHUNK_BYTES = 1 << 20;

  private static final byte[] FIRST_KEY = new byte[0];

  private final Database database;
  private final Catalog.Head head;
  private final Executor sender;
  private final Throttle throttle;
  private final CompletableFuture<org.rocksdb.Snapshot> frozen;
  private final Deque<Table> tablesLeft;
  private byte[] nextKey = FIRST_KEY;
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
    this.tablesLeft = new ArrayDeque<>(tables);
    this.sender = threads.sender();
    this.throttle = threads.throttle();
    this.frozen = frozen;
  }

  @Override
  public Checkpoint checkpoint() {
    return head.checkpoint();
  }

  @Override
  public CompletableFuture<Optional<byte[]>> next() {
    return frozen.thenApplyAsync(_ -> readChunk(), sender);
  }

  private synchronized Optional<byte[]> readChunk() {
    if (closed) {
      throw new IllegalStateException("the snapshot is closed");
    }
    if (tablesLeft.isEmpty()) {
      return Optional.empty();
    }
    List<Chunk.Row> rows = new ArrayList<>();
    int roomBytes = CHUNK_BYTES;
    while (roomBytes > 0 && !tablesLeft.isEmpty()) {
      roomBytes = readTable(rows, roomBytes);
    }
    byte[] chunk =
        new Chunk(checkpoint().index(), checkpoint().digest(), chunks++, tablesLeft.isEmpty(), rows)
            .encode();
    throttle.pass(chunk.length);
    return Optional.of(chunk);
  }

  /** Adds rows until the table or the room ends, and returns the room that is left. */
  private int readTable(List<Chunk.Row> rows, int roomBytes) {
    Table table = tablesLeft.getFirst();
    ReadOptions options = new ReadOptions().setSnapshot(frozen.join()).setFillCache(false);
    int leftBytes = roomBytes;
    try (Cursor cursor =
        new RocksCursor(
            database, table, options, head.space().qualify(nextKey), head.space().end())) {
      while (cursor.next()) {
        Chunk.Row row = new Chunk.Row(table, cursor.key(), cursor.value());
        if (row.sizeBytes() > leftBytes && !rows.isEmpty()) {
          nextKey = row.key();
          return 0;
        }
        rows.add(row);
        leftBytes -= row.sizeBytes();
      }
    }
    tablesLeft.removeFirst();
    nextKey = FIRST_KEY;
    return leftBytes;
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
