package io.viewq.storage;

import static java.util.stream.Collectors.toMap;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.detector.PeerMilestones;
import io.viewq.rows.Store;
import io.viewq.storage.disk.CopyRoom;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.IoThreads;
import io.viewq.storage.disk.RealDisk;
import io.viewq.storage.identity.DiskHistory;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.ProcessLock;
import io.viewq.storage.identity.Witness;
import io.viewq.storage.log.LogHost;
import io.viewq.storage.store.Forks;
import io.viewq.storage.store.NativeLibrary;
import io.viewq.storage.store.RocksStores;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A real node's log, store and witness, with the threads that do their I/O. */
public final class NodeStorage implements NodeDisk, AutoCloseable {
  private static final int LOG_READERS = 2;

  /** This many read a full log in the time that the node needs to load its libraries anyway. */
  private static final int MOST_SCANNERS = 4;

  /** Memtables are bytes that the disk must still take, so a small disk needs small ones. */
  private static final int DISK_BYTES_PER_MEMORY_BYTE = 8;

  /** What is open, newest first, which is the order in which to close it. */
  private final Deque<Closeable> resources;

  private final RocksState state;
  private final DataDirectory directory;
  private final SpaceWatch space;
  private final PeerMilestones peerMilestones;

  private final Executor settingAside;
  private final OutrankedCopies outranked;
  private final WholeFile addressFile;
  private final RealDisk disk;

  private NodeStorage(
      StorageConfig config,
      Clock clock,
      Executor ordering,
      Consumer<Throwable> failed,
      Deque<Closeable> resources)
      throws IOException {
    this.resources = resources;
    RocksStores.requireUsablePath(config.directory());
    disk = new RealDisk(config.directory());
    Layout.identify(disk, config.owner()); // Before the lock file is made in someone else's.
    own(
        ProcessLock.acquire(
            config.directory(), Layout.LOCK, disk + " is in use by another process"));
    Witness witness = own(MappedWitness.open(config.owner()));
    own(disk);
    Headroom headroom = own(new Headroom(disk));
    headroom.lend();

    addressFile = WholeFile.addresses(disk);
    state = own(new RocksState(storeSetup(config, disk, failed)));
    IoThreads threads = own(new IoThreads(failed));
    LogHost host =
        new LogHost(
            ordering,
            threads.start("log-writer", 1),
            threads.start("log-reader", LOG_READERS),
            threads.start("log-janitor", 1),
            clock,
            failed);
    DataDirectory.Setup setup =
        new DataDirectory.Setup(
            config.owner(),
            disk,
            witness,
            state,
            new SecureRandom(),
            config.logLimits(disk.totalBytes()),
            host);
    DiskHistory history =
        config
            .home()
            .map(home -> MarkKeeper.readHistory(home, config.owner()))
            .orElse(DiskHistory.EMPTY);
    // Whoever takes all nodes back on purpose deletes their histories, and means this too.
    peerMilestones =
        new PeerMilestones(
            config
                .home()
                .filter(_ -> !history.entries().isEmpty())
                .map(MarkKeeper::readPeers)
                .orElse(Map.of()));
    try (IoThreads recovery = new IoThreads(failed)) {
      recovery.start("load-store", 1).execute(NativeLibrary::loadAhead);
      int readers = Math.min(Runtime.getRuntime().availableProcessors(), MOST_SCANNERS);
      directory = DataDirectory.open(setup, recovery.start("log-scanner", readers), history);
    }
    headroom.takeBack();
    MarkKeeper marks =
        own(
            new MarkKeeper(
                directory.mark(), directory.admissions(), peerMilestones, config.owner()));
    threads.start("mark-sync", 1).execute(marks::keepSynced);
    config
        .home()
        .ifPresent(home -> threads.start("mark-copy", 1).execute(() -> marks.keepCopied(home)));
    space = own(new SpaceWatch(disk, directory.log(), state.stores(), headroom));
    threads.start("space-watch", 1).execute(space::run);
    settingAside = threads.start("set-aside", 1);
    outranked = own(new OutrankedCopies(config, disk, clock, settingAside));
  }

  /**
   * Locks, judges and recovers the data directory, creating it if need be. It blocks.
   *
   * @param ordering see {@link LogHost#ordering}; unused before the first commit
   * @param failed told, on any thread, that the disk has failed or is damaged. It must stop the
   *     node, but not call {@link #close} itself
   * @throws RefusedException if the directory is in use, another node's, or in an unknown format
   */
  public static NodeStorage open(
      StorageConfig config, Clock clock, Executor ordering, Consumer<Throwable> failed)
      throws IOException {
    Deque<Closeable> resources = new ArrayDeque<>();
    try {
      return new NodeStorage(config, clock, ordering, failed, resources);
    } catch (IOException | RuntimeException e) {
      closeAll(resources);
      throw e;
    }
  }

  static RocksStores.Setup storeSetup(StorageConfig config, Disk disk, Consumer<Throwable> failed)
      throws IOException {
    return new RocksStores.Setup(
        config.directory().resolve(Layout.STORE),
        Math.min(config.memoryBytes(), disk.totalBytes() / DISK_BYTES_PER_MEMORY_BYTE),
        config.transferBytesPerSecond(),
        failed);
  }

  private <T extends Closeable> T own(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public DataDirectory directory() {
    return directory;
  }

  @Override
  public PeerMilestones peerMilestones() {
    return peerMilestones;
  }

  /** Whether contents that some start did not trust are still in the directory. It blocks. */
  public boolean hasSetAside() throws IOException {
    return SetAside.holdsAnything(disk);
  }

  @Override
  public CompletableFuture<String> setAside(
      int group, CopyRoom.Request room, OutrankedCopies.Filler state, List<byte[]> undelivered) {
    return outranked
        .add(group, state, undelivered, () -> space.copyRoom().reserve(room))
        .thenApply(Path::toString);
  }

  @Override
  public CompletableFuture<Void> listAside(Runnable work) {
    return CompletableFuture.runAsync(work, settingAside);
  }

  @Override
  public CompletableFuture<Map<Integer, Checkpoint>> backupsSetAside() {
    // Not on the thread that makes the copies, which one may hold for minutes.
    return CompletableFuture.supplyAsync(this::findBackupsSetAside);
  }

  private Map<Integer, Checkpoint> findBackupsSetAside() {
    try {
      return SetAsideBackups.in(disk).entrySet().stream()
          .collect(toMap(Map.Entry::getKey, found -> found.getValue().checkpoint()));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public boolean setTasksAside(String name, Consumer<Consumer<byte[]>> lines) throws IOException {
    return SetAsideTasks.write(disk, name, lines);
  }

  @Override
  public CompletableFuture<List<String>> tasksSetAside() {
    return readLater(() -> SetAsideTasks.in(disk));
  }

  @Override
  public CompletableFuture<byte[]> readTasksSetAside(String path, int mostBytes) {
    return readLater(() -> SetAsideTasks.read(disk, path, mostBytes));
  }

  private interface Reading<T> {
    T read() throws IOException;
  }

  private static <T> CompletableFuture<T> readLater(Reading<T> reading) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return reading.read();
          } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
          }
        });
  }

  @Override
  public CompletableFuture<Void> loadBackupSetAside(int group, Consumer<Store> check) {
    return outranked
        .readBackup(group, check, state -> state.copyTo(store(group).restore(state.checkpoint())))
        .thenAccept(_ -> {});
  }

  /** Returns the data directory, for the node's maps. */
  public Disk files() {
    return disk;
  }

  public WholeFile addressFile() {
    return addressFile;
  }

  public WholeFile removalFile() {
    return WholeFile.removed(disk);
  }

  public WholeFile lastBackupsFile() {
    return WholeFile.lastBackups(disk);
  }

  public WholeFile holderZonesFile() {
    return WholeFile.holderZones(disk);
  }

  @Override
  public Store store(int group) {
    return state.stores().store(group);
  }

  @Override
  public Forks forks() {
    return state.stores();
  }

  @Override
  public SortedSet<Integer> recoveredGroups() {
    SortedSet<Integer> groups = directory.log().groups();
    groups.addAll(state.stores().recoveredGroups());
    return groups;
  }

  @Override
  public CompletableFuture<Void> drop(int group) {
    CompletableFuture<Void> journalDropped = new CompletableFuture<>();
    directory.log().drop(group, () -> journalDropped.complete(null));
    CompletableFuture<Void> dropped = journalDropped.thenCompose(_ -> state.stores().erase(group));
    space.makeWayFor(dropped);
    return dropped;
  }

  @Override
  public CompletableFuture<Void> flushStores() {
    return state.stores().flush();
  }

  @Override
  public long diskProgress() {
    return directory.log().syncs() + state.stores().bytesWritten();
  }

  @Override
  public boolean isDiskLow() {
    return space.isLow() || directory.log().isOutOfSpace();
  }

  @Override
  public SpaceWatch space() {
    return space;
  }

  @Override
  public long storedBytes(int group) {
    return state.stores().storedBytes(group);
  }

  /** See {@link RocksStores#compactRows}. */
  public void compactRows() {
    state.stores().compactRows();
  }

  @Override
  public boolean isStateInTheWay(int group) {
    return state.stores().isStateInTheWay(group);
  }

  /** Returns the disk's free space, as of a moment ago. Cheap, for any thread. */
  public long freeBytes() {
    return space.freeBytes();
  }

  /**
   * Call it once no thread uses a journal or a store. What was not synced or flushed may be lost.
   */
  @Override
  public void close() {
    try {
      closeAll(resources);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void closeAll(Deque<Closeable> resources) throws IOException {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }
}
