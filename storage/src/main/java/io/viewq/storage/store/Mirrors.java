package io.viewq.storage.store;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Checkpoint;
import io.viewq.rows.PendingWrite;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of one group's rows that are to become other groups; see {@link Forks}.
 *
 * <p>Each write of the group goes to its mirrors too, in the same batch. Between writes, the rows
 * that were there before are copied, a part at a time and as they then are. So a mirror equals the
 * group once that has ended. Until its fork it is marked like an unfinished snapshot, which the
 * next start deletes.
 */
final class Mirrors {
  private static final Logger LOG = LoggerFactory.getLogger(Mirrors.class);

  /** A copy that found no room is not begun again for this long. */
  private static final Duration REST = Duration.ofMinutes(1);

  /** A fork without room holds up the group's writes this long, in the hope of being waived. */
  private static final Duration WAIVER_WAIT = Duration.ofSeconds(10);

  private record Fork(
      Checkpoint first,
      PendingWrite differences,
      CompletableFuture<Void> written,
      CompletableFuture<Boolean> waived) {
    boolean awaitWaiver() {
      return waived.completeOnTimeout(false, WAIVER_WAIT.toMillis(), TimeUnit.MILLISECONDS).join();
    }
  }

  private record Failures(int count, long lastNanos) {
    boolean isResting() {
      return System.nanoTime() - lastNanos < REST.toNanos();
    }
  }

  private final class Mirror {
    final RocksStore child;
    final KeySpace space;
    final RowWalk walk;
    long copiedBytes;
    volatile boolean isLevel;

    Mirror(RocksStore child) {
      this.child = child;
      this.space = child.newSpace();
      this.walk = new RowWalk(database, parent.space(), Chunk.TABLES, ReadOptions::new);
    }

    void add(AtomicWrite batch, List<Chunk.Row> rows) {
      rows.forEach(row -> batch.put(row.table(), space.qualify(row.key()), row.value()));
      Catalog.putRestoring(batch, space);
    }
  }

  private final Database database;
  private final StoreThreads threads;
  private final RocksStore parent;

  /** Only the store's own threads take it. It is fair, so a write waits for one part at most. */
  private final Lock turn = new ReentrantLock(true);

  /** By their children. They are added, removed and written only in a turn. */
  private final Map<RocksStore, Mirror> mirrors = new ConcurrentHashMap<>();

  /** The children whose copies are wanted, each with a token of the steps that make its copy. */
  private final Map<RocksStore, Object> wanted = new ConcurrentHashMap<>();

  private final Map<RocksStore, Fork> forks = new ConcurrentHashMap<>();
  private final Map<RocksStore, Failures> failures = new ConcurrentHashMap<>();

  Mirrors(Database database, StoreThreads threads, RocksStore parent) {
    this.database = database;
    this.threads = threads;
    this.parent = parent;
  }

  boolean prepare(RocksStore child) {
    Object token = new Object();
    Failures failed = failures.get(child);
    if ((failed == null || !failed.isResting()) && wanted.putIfAbsent(child, token) == null) {
      threads.sender().execute(() -> step(child, token));
    }
    Mirror mirror = mirrors.get(child);
    return mirror != null && mirror.isLevel;
  }

  int failedCopies(RocksStore child) {
    Failures failed = failures.get(child);
    return failed == null ? 0 : failed.count();
  }

  void discard(RocksStore child) {
    failures.remove(child);
    if (wanted.remove(child) != null) {
      threads
          .receiver()
          .execute(
              () ->
                  inTurn(
                      () -> {
                        if (!wanted.containsKey(child) && !forks.containsKey(child)) {
                          delete(child);
                        }
                      }));
    }
  }

  /** Completes once the database has the child. */
  CompletableFuture<Void> fork(RocksStore child, Checkpoint first, PendingWrite differences) {
    Fork fork = new Fork(first, differences, new CompletableFuture<>(), new CompletableFuture<>());
    forks.put(child, fork);
    return fork.written;
  }

  void waive(RocksStore child) {
    Fork fork = forks.get(child);
    if (fork != null) {
      fork.waived.complete(true);
    }
  }

  /** Applies one of the group's writes, with the forks that are due at it. */
  void write(Catalog.Head next, PendingWrite write) {
    inTurn(
        () -> {
          Map<RocksStore, Fork> due = new HashMap<>(forks);
          due.values().removeIf(fork -> fork.first.position() != next.checkpoint().position());
          due.entrySet().removeIf(fork -> !copyTheRest(fork.getKey(), fork.getValue()));
          database.write(
              write.sizeBytes(),
              batch -> {
                write.repeatOn(batch.in(next.space()));
                Catalog.putHead(batch, next);
                mirrors
                    .values()
                    .forEach(mirror -> add(batch, mirror, write, due.get(mirror.child)));
              });
          due.forEach(this::handOver);
        });
  }

  /** Runs a step that replaces all the group's rows, after which no mirror equals it. */
  void replaceRows(Runnable step) {
    inTurn(
        () -> {
          wanted.clear();
          mirrors.keySet().forEach(this::delete);
          step.run();
        });
  }

  private static void add(
      AtomicWrite batch, Mirror mirror, PendingWrite write, @Nullable Fork fork) {
    write.repeatOn(batch.in(mirror.space));
    if (fork == null) {
      Catalog.putRestoring(batch, mirror.space);
    } else {
      fork.differences.repeatOn(batch.in(mirror.space));
      Catalog.putHead(batch, new Catalog.Head(mirror.space, fork.first));
      Catalog.deleteRestoring(batch, mirror.space);
    }
  }

  private void handOver(RocksStore child, Fork fork) {
    child.beginAt(new Catalog.Head(requireNonNull(mirrors.remove(child)).space, fork.first));
    forks.remove(child);
    fork.written.complete(null);
  }

  private void step(RocksStore child, Object token) {
    int bytes;
    turn.lock();
    try {
      bytes =
          token.equals(wanted.get(child)) && child.checkpoint().index() == 0
              ? copyPart(mirrors.computeIfAbsent(child, Mirror::new))
              : 0;
    } finally {
      turn.unlock();
    }
    if (bytes > 0) {
      threads.mirrorThrottle().pass(bytes);
      threads.sender().execute(() -> step(child, token));
    }
  }

  /** Returns its size, or 0 if nothing is left to do. */
  private int copyPart(Mirror mirror) {
    List<Chunk.Row> rows = mirror.walk.nextPart();
    int bytes = rows.stream().mapToInt(Chunk.Row::sizeBytes).sum();
    if (!database.hasSpareRoom() || !database.takeIncoming(bytes, mirror.copiedBytes)) {
      giveUp(mirror, "the disk has no room for it");
      return 0;
    }
    try {
      database.writeAtFlushPace(batch -> mirror.add(batch, rows));
    } catch (RocksDBException e) {
      giveUp(mirror, e.toString());
      return 0;
    }
    mirror.copiedBytes += bytes;
    if (!mirror.walk.hasEnded()) {
      return bytes;
    }
    failures.remove(mirror.child);
    // The zones that move wait for the flush after the fork, which must find little to write.
    var _ = threads.flusher().flush().thenRun(() -> mirror.isLevel = true);
    LOG.info(
        "group {} copied {} KiB for group {}",
        parent.space().group(),
        mirror.copiedBytes >> 10,
        mirror.space.group());
    return 0;
  }

  private void giveUp(Mirror mirror, String why) {
    LOG.warn("group {} cannot be copied for its split just now: {}", parent.space().group(), why);
    failures.put(mirror.child, new Failures(failedCopies(mirror.child) + 1, System.nanoTime()));
    wanted.remove(mirror.child);
    delete(mirror.child);
  }

  /** Returns false if it gave a waived fork up. Any other waits out a full disk. */
  private boolean copyTheRest(RocksStore child, Fork fork) {
    Mirror mirror = mirrors.computeIfAbsent(child, Mirror::new);
    while (!mirror.walk.hasEnded()) {
      if (!database.hasSpareRoom() && fork.awaitWaiver()) {
        giveUp(mirror, "the disk has no room for it");
        forks.remove(child);
        fork.written.complete(null);
        return false;
      }
      List<Chunk.Row> rows = mirror.walk.nextPart();
      database.countIncoming(rows.stream().mapToInt(Chunk.Row::sizeBytes).sum());
      database.write(batch -> mirror.add(batch, rows));
    }
    return true;
  }

  private void delete(RocksStore child) {
    Mirror mirror = mirrors.remove(child);
    if (mirror != null) {
      RocksRestore.discard(database, mirror.space);
      // Nothing else may be written for long, and RocksDB would keep the rows until then.
      var _ =
          threads
              .flusher()
              .flush()
              .thenRunAsync(() -> database.files().free(mirror.space), threads.sender());
    }
  }

  private void inTurn(Runnable step) {
    turn.lock();
    try {
      step.run();
    } finally {
      turn.unlock();
    }
  }
}
