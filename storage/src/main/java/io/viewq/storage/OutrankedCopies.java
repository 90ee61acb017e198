package io.viewq.storage;

import io.viewq.group.Clock;
import io.viewq.group.Journal;
import io.viewq.group.Snapshot;
import io.viewq.group.Split;
import io.viewq.rows.Store;
import io.viewq.storage.disk.CopyRoom.Reservation;
import io.viewq.storage.disk.DiskFullException;
import io.viewq.storage.disk.RealDisk;
import io.viewq.storage.identity.Witness;
import io.viewq.storage.log.LogHost;
import io.viewq.storage.log.LogLimits;
import io.viewq.storage.log.SharedLog;
import io.viewq.storage.store.RocksStores;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the groups whose history a recovery has outranked into {@link SetAside}, one at a time.
 * They share a data directory there, so it is put back like any other.
 */
public final class OutrankedCopies implements Closeable {
  private static final long MEMORY_BYTES = 32L << 20;

  /** Writes a group's state to a store. */
  public interface Filler {
    /** Blocks until the store has it, and throws if it does not. */
    void fill(Store store);
  }

  /** No process has run on a copy, so nothing vouches for it. */
  private static final class NoWitness implements Witness {
    @Override
    public Optional<Testimony> testimony() {
      return Optional.empty();
    }

    @Override
    public void swear(Testimony testimony) {}

    @Override
    public void advance(long syncs) {}
  }

  private final StorageConfig config;
  private final RealDisk home;
  private final Clock clock;
  private final Executor thread;

  private final Set<Integer> groupsInPlace = new HashSet<>();
  private @Nullable String place;
  private volatile boolean isClosed;

  OutrankedCopies(StorageConfig config, RealDisk home, Clock clock, Executor thread) {
    this.config = config;
    this.home = home;
    this.clock = clock;
    this.thread = thread;
  }

  /**
   * Makes a durable copy of a group, and returns where it is. It fails rather than fill the disk.
   *
   * @param undelivered the log's entries that follow the state
   * @param room reserves room once it is this copy's turn, or throws
   */
  public CompletableFuture<Path> add(
      int group, Filler state, List<byte[]> undelivered, Supplier<Reservation> room) {
    return onThread(
        () -> {
          try (Reservation reserved = room.get()) {
            return copy(group, state, undelivered, reserved);
          }
        });
  }

  /** Gives a reader the latest of the group's {@link SetAsideBackups}, which stays where it is. */
  CompletableFuture<Path> readBackup(int group, Consumer<Store> check, Consumer<Snapshot> reader) {
    return onThread(
        () -> {
          SetAsideBackups.Found found = SetAsideBackups.in(home).get(group);
          if (found == null) {
            throw new IOException("it has none of group " + group);
          }
          Path directory = config.directory().resolve(found.place());
          // A failure reaches the reader through the snapshot.
          try (RocksStores stores = RocksStores.open(storeIn(directory, _ -> {}));
              Snapshot state = stores.store(group).snapshot()) {
            check.accept(stores.store(group));
            reader.accept(state);
          }
          return directory;
        });
  }

  private RocksStores.Setup storeIn(Path directory, Consumer<Throwable> failed) {
    return new RocksStores.Setup(
        directory.resolve(Layout.STORE), MEMORY_BYTES, config.transferBytesPerSecond(), failed);
  }

  private interface Work {
    Path run() throws IOException;
  }

  private CompletableFuture<Path> onThread(Work work) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return work.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
          }
        },
        thread);
  }

  private Path copy(int group, Filler state, List<byte[]> undelivered, Reservation room)
      throws IOException {
    if (place == null || !home.exists(place) || groupsInPlace.contains(group)) {
      place = SetAside.createPlace(home, Layout.CONTENTS);
      groupsInPlace.clear();
    }
    Path directory = config.directory().resolve(place);
    Queue<Runnable> logTasks = new ArrayDeque<>();
    CompletableFuture<Void> done = new CompletableFuture<>();
    Consumer<Throwable> failed = done::completeExceptionally;
    try (RealDisk disk = new RealDisk(directory);
        RocksState stores = new RocksState(storeIn(directory, failed))) {
      LogHost host =
          new LogHost(logTasks::add, logTasks::add, logTasks::add, logTasks::add, clock, failed);
      SharedLog log =
          DataDirectory.open(
                  new DataDirectory.Setup(
                      config.owner(),
                      disk,
                      new NoWitness(),
                      stores,
                      new SecureRandom(),
                      LogLimits.forDisk(disk.totalBytes()),
                      host))
              .log();
      // Without ample room all goes straight to files, which a failure frees at once.
      stores.stores().takeSnapshotsWhile(it -> !isClosed && room.allowsMoreAfter(it), () -> false);
      Store store = stores.stores().store(group);
      state.fill(store);
      stores.stores().flush().join();
      write(log.journal(group), store.checkpoint().index() + 1, undelivered, done);
      while (!done.isDone()) {
        log.commit();
        if (log.isOutOfSpace()) {
          throw new DiskFullException(place);
        }
        Optional.ofNullable(logTasks.poll()).ifPresent(Runnable::run);
      }
      done.join();
      if (store.checkpoint().view().filter(Split::isBackup).isPresent()) {
        SetAsideBackups.label(disk, group, store.checkpoint());
      }
    }
    groupsInPlace.add(group);
    return directory;
  }

  /** Has the copy that is under way fail soon, so that it does not hold up the node's end. */
  @Override
  public void close() {
    isClosed = true;
  }

  private static void write(
      Journal journal, long firstIndex, List<byte[]> entries, CompletableFuture<Void> synced) {
    journal.restartAt(firstIndex);
    entries.forEach(entry -> journal.append(journal.lastIndex() + 1, entry));
    journal.sync(() -> synced.complete(null));
  }
}
