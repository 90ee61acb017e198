package io.viewq.storage.store;

import static java.util.stream.Collectors.joining;

import io.viewq.group.Checkpoint;
import io.viewq.rows.Changes;
import io.viewq.rows.PendingWrite;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.storage.disk.CopyRoom;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.IoThreads;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/** The node's RocksDB, as one {@link Store} for each group. Any thread may call it. */
public final class RocksStores implements Forks, AutoCloseable {
  /**
   * What the store is given.
   *
   * @param memoryBytes the budget for memtables, indexes, filters and cached blocks together
   * @param failed told, on any thread, that the store has failed or seems damaged. The next {@link
   *     #open} then checks all of it
   */
  public record Setup(
      Path directory, long memoryBytes, long transferBytesPerSecond, Consumer<Throwable> failed) {}

  private final Database database;
  private final Catalog catalog;
  private final IoThreads pools;
  private final StoreThreads threads;
  private final Reclaimer reclaimer;
  private final PayloadShares payloads;
  private final Map<Integer, RocksStore> stores = new ConcurrentHashMap<>();

  RocksStores(Database database, Catalog catalog, IoThreads pools, StoreThreads threads) {
    this.database = database;
    this.catalog = catalog;
    this.pools = pools;
    this.threads = threads;
    this.payloads = new PayloadShares(database, stores.values());
    this.reclaimer =
        new Reclaimer(database.files(), pools.start("store-reclaimer", 1), System::nanoTime);
  }

  /**
   * RocksDB gets its paths in Java's modified UTF-8, in which some would name another directory.
   *
   * @throws RefusedException if a store cannot be kept under that directory
   */
  public static void requireUsablePath(Path directory) throws RefusedException {
    if (!directory.toString().codePoints().allMatch(Character::isBmpCodePoint)) {
      throw new RefusedException(
          directory
              + " has a character beyond U+FFFF, such as an emoji, which RocksDB cannot take in a"
              + " path. Rename it, or give the path of a symbolic link to it");
    }
  }

  /** Makes an empty store, durably, in a directory that does not exist yet. */
  public static RocksStores create(Setup setup) throws IOException {
    // RocksDB would make it too, but lists it before that and logs an error.
    Files.createDirectories(setup.directory());
    return open(setup, true);
  }

  /** Like {@link #open(Setup, LogStarts)}, for a store that has no log. */
  public static RocksStores open(Setup setup) throws IOException {
    return open(setup, LogStarts.NONE);
  }

  /**
   * Opens the store as its last flush left it.
   *
   * @throws DamageException if it is missing, damaged or too old for the log. Rows are checked only
   *     as they are read
   * @throws RefusedException if it is in an unknown format
   */
  public static RocksStores open(Setup setup, LogStarts log) throws IOException {
    Path directory = setup.directory();
    if (Files.isSymbolicLink(directory) && Files.notExists(directory)) {
      throw new RefusedException(directory + " is a link that leads nowhere; is its disk mounted?");
    }
    StoreCheck.run(directory, log);
    return open(setup, false);
  }

  private static RocksStores open(Setup setup, boolean create) throws IOException {
    Consumer<Throwable> failed = StoreCheck.notingSuspicion(setup.directory(), setup.failed());
    Database database = new Database(setup.directory(), create, setup.memoryBytes(), failed);
    try {
      if (create || !Catalog.read(database.rocks()).isCurrent()) {
        database.write(Catalog::putFormat);
        database.flush();
      }
      Catalog catalog = Catalog.read(database.rocks());
      catalog.unfinished().forEach(space -> RocksRestore.discard(database, space));
      database.clearIncoming();
      IoThreads pools = new IoThreads(failed);
      StoreThreads threads = StoreThreads.start(pools, database, setup.transferBytesPerSecond());
      // The copies that take their places must find that room free.
      catalog.unfinished().forEach(space -> Mirrors.freeLater(database, threads, space));
      return new RocksStores(database, catalog, pools, threads);
    } catch (IOException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /** Returns a group's store, the same one each time. */
  public Store store(int group) {
    return rocksStore(group);
  }

  private RocksStore rocksStore(int group) {
    RocksStore open = stores.get(group); // Unlike the call below, it never locks.
    return open != null
        ? open
        : stores.computeIfAbsent(
            group, _ -> new RocksStore(database, threads, catalog.head(group)));
  }

  @Override
  public boolean prepare(int parent, int child, CopyRoom.Purpose purpose) {
    return rocksStore(parent).mirrors().prepare(rocksStore(child), purpose);
  }

  @Override
  public boolean isCopying(int parent, int child) {
    return rocksStore(parent).mirrors().isCopying(rocksStore(child));
  }

  @Override
  public int failedCopies(int parent, int child) {
    return rocksStore(parent).mirrors().failedCopies(rocksStore(child));
  }

  @Override
  public void discard(int parent, int child) {
    rocksStore(parent).mirrors().discard(rocksStore(child));
  }

  @Override
  public void waive(int parent, int child) {
    rocksStore(parent).mirrors().waive(rocksStore(child));
  }

  @Override
  public CompletableFuture<Void> fork(
      int parent, int child, Checkpoint first, Consumer<Changes> differences) {
    PendingWrite rows = new PendingWrite();
    differences.accept(rows);
    return rocksStore(parent)
        .mirrors()
        .fork(rocksStore(child), first, rows)
        .thenCompose(_ -> threads.flusher().flush());
  }

  /** Makes all writes so far to every store durable. It waits out a full disk. */
  public CompletableFuture<Void> flush() {
    CompletableFuture<?>[] writes =
        stores.values().stream().map(RocksStore::lastWrite).toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(writes).thenCompose(_ -> threads.flusher().flush());
  }

  /** Returns the groups whose state was found at start-up. */
  public Set<Integer> recoveredGroups() {
    return catalog.groups();
  }

  /** Empties a group's store, durably. No thread may use it meanwhile. */
  public CompletableFuture<Void> erase(int group) {
    return CompletableFuture.runAsync(rocksStore(group)::erase, threads.receiver())
        .thenCompose(_ -> threads.flusher().flush());
  }

  /** Counts what flushes and compactions have written. Not to be called after {@link #close}. */
  public long bytesWritten() {
    return database.bytesWritten();
  }

  /** Counts what has been handed to the store, as writes and as snapshots. It is cheap. */
  public long bytesTaken() {
    return threads.writers().takenBytes() + database.incomingBytes();
  }

  public StoreUsage usage() {
    long unflushedBytes = threads.writers().pendingBytes();
    long fileBytes = 0;
    for (Table table : Table.values()) {
      unflushedBytes += database.files().memtableBytes(table);
      fileBytes += database.files().fileBytes(table);
    }
    long resultBytes =
        database.files().memtableBytes(Table.RESULTS) + database.files().fileBytes(Table.RESULTS);
    long countedBytes = stores.values().stream().mapToLong(RocksStore::resultBytes).sum();
    if (countedBytes > 2 * resultBytes + unflushedBytes) {
      stores.values().forEach(RocksStore::forgetHalfOfResults);
    }
    long finishingBytes = stores.values().stream().mapToLong(RocksStore::finishingBytes).sum();
    long promisedBytes = stores.values().stream().mapToLong(RocksStore::promisedBytes).sum();
    return new StoreUsage(fileBytes, unflushedBytes, resultBytes, finishingBytes, promisedBytes);
  }

  /** Returns the size of the rows and pages that have yet to reach their tables' last level. */
  public long unmergedBytes() {
    return threads.writers().pendingBytes()
        + database.files().bytesAboveLastLevel(Table.ROWS)
        + database.files().bytesAboveLastLevel(Table.INDEXES);
  }

  /** Says what each table takes of the disk, in an indented line each. */
  public String describeTables() {
    return Arrays.stream(Table.values())
        .map(database.files()::describe)
        .collect(joining("\n  ", "\n  ", ""));
  }

  /**
   * Returns a rough and cheap estimate of a group's results. They share files with other groups',
   * so it goes by what each has written lately, which {@link #usage} keeps in line with the files.
   */
  public LongSupplier resultBytesOf(int group) {
    return rocksStore(group)::resultBytes;
  }

  /** Estimates what erasing a group would free. */
  public long storedBytes(int group) {
    RocksStore store = rocksStore(group);
    return store.fileBytes() + store.resultBytes() + payloads.fileBytesOf(store);
  }

  /** Frees the space of deleted rows and index pages. It blocks. */
  public void compactRows() {
    flush().join();
    database.files().compact(Table.ROWS);
    database.files().compact(Table.INDEXES);
  }

  /** Whether a group has a state beside which its last snapshot did not fit. */
  public boolean isStateInTheWay(int group) {
    return rocksStore(group).isInTheWay();
  }

  /**
   * Tells the snapshots that are on their way in how full the disk is.
   *
   * @param hasRoom a snapshot fails unless this passes for its size so far
   * @param hasAmpleRoom while this is false, all that it adds can be freed at once if it fails
   */
  public void takeSnapshotsWhile(LongPredicate hasRoom, BooleanSupplier hasAmpleRoom) {
    database.takeSnapshotsWhile(hasRoom, hasAmpleRoom);
  }

  /** Sets where the copies for splits get their room. */
  public void reserveForksIn(CopyRoom room) {
    database.setCopyRoom(room);
  }

  /**
   * Frees the space of deleted rows, in the background. One thread calls it, often.
   *
   * @param spareBytes how much more the disk can take before new tasks are refused
   */
  public void reclaim(Reclaimer.Need need, long spareBytes) {
    reclaimer.reclaim(need, spareBytes);
  }

  /** Call it once no thread uses a store. */
  @Override
  public void close() {
    database.beginClosing();
    pools.close();
    database.close();
  }
}
