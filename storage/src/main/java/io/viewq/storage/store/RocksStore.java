package io.viewq.storage.store;

import io.viewq.group.Checkpoint;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.rows.Changes;
import io.viewq.rows.Cursor;
import io.viewq.rows.Key;
import io.viewq.rows.PendingWrite;
import io.viewq.rows.PendingWrites;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;

/**
 * One group's share of the node's RocksDB.
 *
 * <p>A write takes RocksDB milliseconds, so it runs in the background while reads are answered from
 * the {@link PendingWrites}. Each starts when the one before it has ended, so they keep their
 * order, and none follows one that failed.
 */
final class RocksStore implements Store {
  /** Breaks off a {@linkplain #rehearse rehearsal}. */
  @SuppressWarnings("serial")
  private static final class NotInMemory extends RuntimeException {
    final BlobCache cache;
    final byte[] key;

    NotInMemory(BlobCache cache, byte[] key) {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
      this.cache = cache;
      this.key = key;
    }
  }

  private final Database database;
  private final StoreThreads threads;
  private volatile Catalog.Head head;
  private volatile CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  /** {@link Writers} bounds them. */
  private final PendingWrites pending = new PendingWrites();

  private final AtomicInteger lastGeneration;
  private final Mirrors mirrors;
  private boolean isRehearsing;

  /** Those of the head's key space. */
  private volatile KeyFilter rowKeys;

  private volatile KeyFilter indexKeys;

  /** The results that it has written, less its part of those that have left the disk since. */
  private final AtomicLong resultBytes = new AtomicLong();

  // Each new or finished task sets these three. A volatile write would wait for all earlier ones.
  private final AtomicLong finishingBytes = new AtomicLong();
  private final AtomicLong promisedBytes = new AtomicLong();
  private final AtomicLong payloadBytes = new AtomicLong();
  private volatile boolean inTheWay;

  RocksStore(Database database, StoreThreads threads, Catalog.Head head) {
    this.database = database;
    this.threads = threads;
    this.head = head;
    this.lastGeneration = new AtomicInteger(head.space().generation());
    this.mirrors = new Mirrors(database, threads, this);
    this.rowKeys = newFilter(Table.ROWS);
    this.indexKeys = newFilter(Table.INDEXES);
  }

  @Override
  public Checkpoint checkpoint() {
    return head.checkpoint();
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return get(table, database.cacheOf(table), key);
  }

  @Override
  public byte @Nullable [] getOften(byte[] key) {
    return get(Table.HASHES, database.filterCache(), key);
  }

  private byte @Nullable [] get(Table table, @Nullable BlobCache cache, byte[] key) {
    Changes.Row row = pending.isEmpty() ? null : pending.get(table, Key.wrap(key));
    if (row != null) {
      return row.value();
    } else if (cache != null) {
      return getBlob(cache, head.space().qualify(key));
    }
    KeyFilter filter = filterOf(table);
    return filter != null && filter.rulesOut(key)
        ? null
        : read(table, head.space().qualify(key), filter);
  }

  private byte @Nullable [] getBlob(BlobCache cache, byte[] qualified) {
    if (!isRehearsing) {
      return database.get(cache, qualified);
    }
    byte[] cached = cache.getIfPresent(qualified);
    if (cached == null) {
      throw new NotInMemory(cache, qualified);
    }
    return cached;
  }

  private byte @Nullable [] read(Table table, byte[] qualified, @Nullable KeyFilter filter) {
    byte[] row = database.get(table, qualified);
    if (row == null && filter != null) {
      filter.noteReadInVain();
    }
    return row;
  }

  private @Nullable KeyFilter filterOf(Table table) {
    return table == Table.ROWS ? rowKeys : table == Table.INDEXES ? indexKeys : null;
  }

  private KeyFilter newFilter(Table table) {
    return new KeyFilter(database, threads.filters(), head.space(), table);
  }

  /** Must follow each change of the rows that is not one of its writes. */
  private void forgetKeys() {
    rowKeys.close();
    indexKeys.close();
    rowKeys = newFilter(Table.ROWS);
    indexKeys = newFilter(Table.INDEXES);
  }

  /**
   * Only blobs break it off. Other rows are mostly in RocksDB's cache, or ruled out by its filters.
   */
  @Override
  public @Nullable CompletableFuture<?> rehearse(Runnable lookUps) {
    if (!database.areBlobsSlow()) {
      return null;
    }
    isRehearsing = true;
    try {
      lookUps.run();
      return null;
    } catch (NotInMemory row) {
      return threads.prefetcher().fetch(row.cache, row.key);
    } finally {
      isRehearsing = false;
    }
  }

  @Override
  public boolean lacksAll(Table table, List<Key> keys) {
    KeyFilter filter = filterOf(table);
    List<byte[]> unknown = new ArrayList<>();
    for (Key key : keys) {
      Changes.Row row = pending.isEmpty() ? null : pending.get(table, key);
      if (row != null && row.value() != null) {
        return false;
      } else if (row == null && (filter == null || !filter.rulesOut(key.bytes()))) {
        unknown.add(head.space().qualify(key.bytes()));
      }
    }
    unknown.sort(Arrays::compareUnsigned);
    for (int i = RangeProbe.countAbsent(database, table, unknown); i < unknown.size(); i++) {
      if (read(table, unknown.get(i), filter) != null) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void prefetch(Table table, List<Key> keys) {
    if (database.cacheOf(table) != null && !database.areBlobsSlow()) {
      return;
    }
    KeySpace space = head.space();
    threads
        .prefetcher()
        .fetch(table, keys.stream().map(key -> space.qualify(key.bytes())).toList());
  }

  @Override
  public Cursor scan(Table table, byte[] from, byte[] to) {
    KeySpace space = head.space();
    return pending.scan(
        table,
        from,
        to,
        () ->
            new RocksCursor(
                database, table, new ReadOptions(), space.qualify(from), space.qualify(to)));
  }

  @Override
  public void write(Checkpoint checkpoint, Consumer<Changes> writer) {
    PendingWrite write = new PendingWrite();
    writer.accept(write);
    Catalog.Head next = new Catalog.Head(head.space(), checkpoint);
    lastWrite.getNow(null); // Throws if one has failed.
    head = next;
    resultBytes.addAndGet(write.resultBytes());
    inTheWay = false; // It has found a way to go on.
    pending.add(write);
    lastWrite =
        threads
            .writers()
            .startAfter(
                lastWrite,
                write.sizeBytes(),
                () -> {
                  mirrors.write(next, write);
                  rowKeys.add(write);
                  indexKeys.add(write);
                  pending.removeOldest();
                });
  }

  @Override
  public boolean isBehind() {
    return threads.writers().isCrowded() || database.isBehind();
  }

  /** Completes once the database has all writes so far. For any thread. */
  CompletableFuture<Void> lastWrite() {
    return lastWrite;
  }

  @Override
  public Snapshot snapshot() {
    return freeze(Chunk.TABLES);
  }

  @Override
  public Snapshot backup() {
    return freeze(Chunk.TABLES.stream().filter(table -> table != Table.RESULTS).toList());
  }

  /** Takes its turn among the writes, so that the group need not wait for them. */
  private Snapshot freeze(List<Table> tables) {
    CompletableFuture<org.rocksdb.Snapshot> frozen =
        lastWrite.thenApply(_ -> database.rocks().getSnapshot());
    lastWrite = frozen.thenRun(() -> {});
    return new RocksSnapshot(database, frozen, head, tables, threads);
  }

  @Override
  public Restore restore(Checkpoint checkpoint) {
    inTheWay = false;
    return new RocksRestore(database, this, new Catalog.Head(newSpace(), checkpoint), threads);
  }

  KeySpace space() {
    return head.space();
  }

  /** Returns an empty generation. For any thread. */
  KeySpace newSpace() {
    return new KeySpace(head.space().group(), lastGeneration.incrementAndGet());
  }

  Mirrors mirrors() {
    return mirrors;
  }

  /** Takes up the rows that a fork has written. */
  void beginAt(Catalog.Head forked) {
    head = forked;
    forgetKeys();
  }

  /** Notes that a snapshot did not fit on the disk. */
  void snapshotFoundNoRoom() {
    inTheWay = head.checkpoint().index() > 0;
  }

  /** Whether it holds a state beside which the last snapshot did not fit. For any thread. */
  boolean isInTheWay() {
    return inTheWay;
  }

  /** Estimates its part of the files, but for results and large payloads. For any thread. */
  long fileBytes() {
    return Arrays.stream(Table.values())
        .filter(table -> table != Table.RESULTS && table != Table.PAYLOADS)
        .mapToLong(table -> database.files().fileBytes(table, head.space()))
        .sum();
  }

  @Override
  public void noteFinishingBytes(long bytes) {
    finishingBytes.setOpaque(bytes);
  }

  @Override
  public void notePromisedBytes(long bytes) {
    promisedBytes.setOpaque(bytes);
  }

  @Override
  public void notePayloadBytes(long bytes) {
    payloadBytes.setOpaque(bytes);
  }

  long payloadBytes() {
    return payloadBytes.get();
  }

  long promisedBytes() {
    return promisedBytes.get();
  }

  long finishingBytes() {
    return finishingBytes.get();
  }

  long resultBytes() {
    return resultBytes.get();
  }

  void forgetHalfOfResults() {
    resultBytes.updateAndGet(bytes -> bytes / 2);
  }

  /** Switches to a generation that has been received, and deletes the old one, in one step. */
  void replace(Catalog.Head received) {
    lastWrite.join();
    mirrors.replaceRows(
        () -> {
          database.write(
              batch -> {
                batch.drop(head.space());
                Catalog.deleteRestoring(batch, received.space());
                Catalog.putHead(batch, received);
              });
          head = received;
          forgetKeys();
        });
  }

  /** Deletes all rows and the checkpoint, in one step. */
  void erase() {
    lastWrite.join();
    KeySpace space = head.space();
    mirrors.replaceRows(
        () ->
            database.write(
                batch -> {
                  batch.drop(space);
                  Catalog.deleteHead(batch, space.group());
                }));
    head = new Catalog.Head(space, Checkpoint.ORIGIN);
    forgetKeys();
    resultBytes.set(0);
    finishingBytes.set(0);
    promisedBytes.set(0);
    payloadBytes.set(0);
    inTheWay = false;
  }
}
