package io.viewq.storage.store;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Checkpoint;
import io.viewq.rows.PendingWrite;
import io.viewq.storage.disk.CopyRoom;
import io.viewq.storage.disk.CopyRoom.Purpose;
import io.viewq.storage.disk.CopyRoom.Request;
import io.viewq.storage.disk.CopyRoom.Reservation;
import java.io.UncheckedIOException;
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

  /** A copy that ran out of room is not begun again for this long. */
  private static final Duration REST = Duration.ofMinutes(1);

  /** One that was refused its room has written nothing, and asks again after this long. */
  private static final Duration REFUSAL_REST = Duration.ofSeconds(2);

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

  /** At most one is counted in each {@link #REST}. */
  private record Failures(int count, long countedNanos, long restEndNanos) {
    boolean isResting() {
      return System.nanoTime() - restEndNanos < 0;
    }
  }

  private final class Mirror {
    final RocksStore child;
    final KeySpace space;
    final RowWalk walk;
    final Reservation room;
    long copiedBytes;
    volatile boolean isLevel;

    Mirror(RocksStore child, Reservation room) {
      this.child = child;
      this.room = room;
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

  boolean prepare(RocksStore child, Purpose purpose) {
    Object token = new Object();
    Failures failed = failures.get(child);
    if ((failed == null || !failed.isResting()) && wanted.putIfAbsent(child, token) == null) {
      threads.sender().execute(() -> begin(child, token, purpose));
    }
    Mirror mirror = mirrors.get(child);
    return mirror != null && mirror.isLevel;
  }

  boolean isCopying(RocksStore child) {
    return mirrors.containsKey(child);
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
    Mirror mirror = requireNonNull(mirrors.remove(child));
    mirror.room.close();
    child.beginAt(new Catalog.Head(mirror.space, fork.first));
    forks.remove(child);
    fork.written.complete(null);
  }

  private void begin(RocksStore child, Object token, Purpose purpose) {
    inTurn(
        () -> {
          if (!isWanted(child, token) || mirrors.containsKey(child)) {
            return;
          }
          try {
            Request request = new Request(purpose, parent.space().group());
            mirrors.put(child, new Mirror(child, database.copyRoom().reserve(request)));
          } catch (UncheckedIOException e) {
            noteFailure(child, String.valueOf(e.getMessage()), REFUSAL_REST);
          }
        });
    step(child, token);
  }

  private boolean isWanted(RocksStore child, Object token) {
    return token.equals(wanted.get(child)) && child.checkpoint().index() == 0;
  }

  private void step(RocksStore child, Object token) {
    int bytes;
    turn.lock();
    try {
      Mirror mirror = mirrors.get(child);
      bytes = mirror != null && isWanted(child, token) ? copyPart(mirror) : 0;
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
    if (!mirror.room.allowsMoreAfter(mirror.copiedBytes)
        || !database.takeIncoming(bytes, mirror.copiedBytes)) {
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
    mirror.room.close();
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
    noteFailure(mirror.child, why, REST);
    delete(mirror.child);
  }

  private void noteFailure(RocksStore child, String why, Duration rest) {
    long nowNanos = System.nanoTime();
    Failures last = failures.get(child);
    if (last == null || nowNanos - last.countedNanos >= REST.toNanos()) {
      LOG.warn("group {} cannot be copied for its split just now: {}", parent.space().group(), why);
      last = new Failures(failedCopies(child) + 1, nowNanos, nowNanos);
    }
    failures.put(child, new Failures(last.count, last.countedNanos, nowNanos + rest.toNanos()));
    wanted.remove(child);
  }

  /**
   * Returns false if it gave a waived fork up. Any other must go on, since its entry has been
   * applied. That entry has waited until the copy had its room.
   */
  private boolean copyTheRest(RocksStore child, Fork fork) {
    Mirror mirror =
        mirrors.computeIfAbsent(
            child, _ -> new Mirror(child, CopyRoom.unlimited().reserve(Purpose.SPLIT, 0)));
    while (!mirror.walk.hasEnded()) {
      if (database.copyRoom().roomBytes(Purpose.SPLIT) <= 0 && fork.awaitWaiver()) {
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
      mirror.room.close();
      RocksRestore.discard(database, mirror.space);
      freeLater(database, threads, mirror.space);
    }
  }

  /** Nothing else may be written for long, and RocksDB would keep deleted rows until then. */
  static void freeLater(Database database, StoreThreads threads, KeySpace space) {
    var _ =
        threads
            .flusher()
            .flush()
            .thenRunAsync(() -> database.files().free(space), threads.sender());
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
