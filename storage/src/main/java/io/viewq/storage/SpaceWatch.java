package io.viewq.storage;

import io.viewq.rows.DiskRoom;
import io.viewq.rows.Growth;
import io.viewq.storage.disk.CopyRoom;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.log.SharedLog;
import io.viewq.storage.store.Reclaimer;
import io.viewq.storage.store.RocksStores;
import io.viewq.storage.store.StoreUsage;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows the disk's <i>room</i>: its free space, less what has been taken on and is still to be
 * written. It measures on a thread of its own, since asking can block, and counts what is written
 * in between. Its public methods are cheap, and for any thread.
 */
public final class SpaceWatch implements DiskSpace, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceWatch.class);

  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** A node that has ample room and takes nothing on measures once in so many intervals. */
  private static final int IDLE_ROUNDS = 5;

  /**
   * The other replicas' operations land here too, so a node reserves only this part of its room.
   */
  private static final int IN_FLIGHT_SHARE = 8;

  /** One large operation may exceed that part, if there is room for this many nodes to do alike. */
  private static final int ADMITTING_NODES = 3;

  /** All the groups write back at a checkpoint, so each may hold only this part of the room. */
  private static final int UNWRITTEN_SHARE = 64;

  /** With less, every entry would write the same pages again. */
  private static final long LEAST_UNWRITTEN_BYTES = 1 << 20;

  /** A split's copy stops this far short of a low disk, which is a few of its steps. */
  private static final long COPY_MARGIN_BYTES = 8 << 20;

  /** A standby stops this far short of a low disk, or half of its reserve if that is less. */
  private static final long MOST_STANDBY_MARGIN_BYTES = 1L << 30;

  /** A store that takes less than this part of a full disk is not what has filled it. */
  private static final int CULPRIT_SHARE = 4;

  /** The room was {@code roomBytes} when {@link #writtenBytes} returned {@code writtenBytes}. */
  private record Measurement(
      long freeBytes,
      long roomBytes,
      long writtenBytes,
      long unmergedBytes,
      StoreUsage store,
      boolean isStoreLarge) {}

  private final Disk disk;
  private final SharedLog log;
  private final RocksStores stores;
  private final Reserve reserve;
  private final Headroom headroom;
  private final CopyRoom copyRoom;
  private final AtomicLong inFlightBytes = new AtomicLong();
  private final AtomicInteger dropsUnderWay = new AtomicInteger();
  private long roundsRationed;
  private volatile Measurement last;
  private volatile boolean low;
  private volatile long rationedMillis;
  private volatile boolean closed;

  SpaceWatch(Disk disk, SharedLog log, RocksStores stores, Headroom headroom) throws IOException {
    this.disk = disk;
    this.log = log;
    this.stores = stores;
    this.headroom = headroom;
    this.reserve = Reserve.ofDisk(disk.totalBytes());
    this.last = measure();
    stores.takeSnapshotsWhile(this::hasRoomForSnapshot, () -> roomBytes() > 2 * reserve.bytes());
    this.copyRoom = new CopyRoom(this::roomBytesFor, stores::storedBytes);
    stores.reserveForksIn(copyRoom);
    judge();
  }

  /** Measures until it is closed. */
  void run() {
    try {
      for (long round = 0; !closed; round++) {
        LockSupport.parkNanos(INTERVAL.toNanos());
        if (round % IDLE_ROUNDS != 0 && isIdle()) {
          continue;
        }
        last = measure();
        judge();
        if (dropsUnderWay.get() > 0) {
          headroom.lendToDrop();
        } else {
          headroom.keep();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot measure the free space in " + disk, e);
    }
  }

  private boolean isIdle() {
    return writtenBytes() == last.writtenBytes()
        && last.roomBytes() > 2 * lowBytes()
        && roundsRationed == 0
        && dropsUnderWay.get() == 0;
  }

  /** Bytes are looked for in the order in which they move, so none is missed on its way. */
  private Measurement measure() throws IOException {
    long writtenBytes = writtenBytes();
    long unsavedBytes = log.bytesOwedToStore();
    StoreUsage store = stores.usage();
    long freeBytes = disk.freeBytes();
    long roomBytes = freeBytes - unsavedBytes - store.unflushedBytes();
    return new Measurement(
        freeBytes,
        roomBytes,
        writtenBytes,
        roomBytes < 2 * reserve.bytes() ? stores.unmergedBytes() : 0, // It lists every file.
        store,
        store.fileBytes() + store.finishingBytes() > disk.totalBytes() / CULPRIT_SHARE);
  }

  private long writtenBytes() {
    return log.bytesWritten() + stores.bytesTaken();
  }

  /** It takes more to end a shortage than to begin one, so that the answer does not flicker. */
  private long lowBytes() {
    return reserve.bytes() + last.store().finishingBytes() + (low ? reserve.bytes() / 4 : 0);
  }

  @Override
  public long lackingBytes() {
    // Tasks that go give back the room for finishing them, too.
    StoreUsage store = last.store();
    double gainPerByte = 1 + (double) store.finishingBytes() / Math.max(1, store.fileBytes());
    return (long) Math.ceil(Math.max(0, lowBytes() - roomBytes()) / gainPerByte);
  }

  @Override
  public long spareBytes() {
    return Math.max(0, roomBytes() - lowBytes());
  }

  /** Sees to it that a full disk does not hold that drop of a group up. */
  void makeWayFor(CompletableFuture<Void> drop) {
    dropsUnderWay.incrementAndGet();
    var _ = drop.whenComplete((_, _) -> dropsUnderWay.decrementAndGet());
  }

  private void judge() {
    long lowBytes = lowBytes();
    boolean nowLow = last.roomBytes() < lowBytes;
    if (nowLow != low) {
      LOG.warn(
          "Disk space is {} low: {} MiB are free in {}",
          nowLow ? "now" : "no longer",
          freeBytes() >> 20,
          disk);
      low = nowLow;
      log.setDiskLow(nowLow);
    }
    roundsRationed = last.roomBytes() < reserve.rationedBytes(0) ? roundsRationed + 1 : 0;
    rationedMillis = roundsRationed * INTERVAL.toMillis();
    stores.reclaim(
        shortage() > 0 ? Reclaimer.Need.URGENT : low ? Reclaimer.Need.SOME : Reclaimer.Need.NONE,
        last.roomBytes() - lowBytes);
  }

  @Override
  public long roomBytes() {
    Measurement measured = last;
    return measured.roomBytes() - (writtenBytes() - measured.writtenBytes());
  }

  /** Returns the room beyond the reserve, as it is just now. It blocks. */
  public long measureSpareBytes() throws IOException {
    return measure().roomBytes() - reserve.bytes();
  }

  @Override
  public CopyRoom copyRoom() {
    return copyRoom;
  }

  private long roomBytesFor(CopyRoom.Purpose purpose) {
    return roomBytes()
        - switch (purpose) {
          case RECOVERY -> reserve.snapshotStopBytes(last.store().fileBytes());
          case SPLIT -> lowBytes() + COPY_MARGIN_BYTES;
          case STANDBY -> lowBytes() + Math.min(MOST_STANDBY_MARGIN_BYTES, lowBytes() / 2);
        };
  }

  private boolean hasRoomForSnapshot(long receivedBytes) {
    return roomBytes() > reserve.snapshotStopBytes(last.store().fileBytes() + receivedBytes);
  }

  long freeBytes() {
    return last.freeBytes();
  }

  boolean isLow() {
    return low;
  }

  @Override
  public boolean isNearItsReserve() {
    Measurement measured = last;
    return low && measured.roomBytes() < lowBytes() - measured.store().finishingBytes();
  }

  @Override
  public int shortage() {
    return reserve.shortageAt(roomBytes());
  }

  @Override
  public boolean isStoreLarge() {
    return last.isStoreLarge();
  }

  @Override
  public DiskRoom roomOf(int group, int otherShortage) {
    LongSupplier groupResultBytes = stores.resultBytesOf(group);
    long otherRoomBytes = reserve.roomAt(otherShortage);
    return new DiskRoom() {
      @Override
      public boolean admits(Growth growth) {
        return spareBytes(growth) > 0
            && switch (growth) {
              case LASTING, SESSION, PAYLOADS ->
                  spareBytes(Growth.SLIGHT) > ADMITTING_NODES * inFlightBytes.get();
              case PAGES, SLIGHT -> true;
            };
      }

      @Override
      public boolean admitsLastingAfter(long owedBytes) {
        return spareBytes(Growth.LASTING) > owedBytes;
      }

      @Override
      public boolean isAmpleHere() {
        return !low;
      }

      @Override
      public long bulkChangeBytes() {
        return last.store().finishingBytes() / COPIES_OF_NAMES;
      }

      // With no room at all, operations must not wait, but go on to be refused.
      @Override
      public long unreservedBytes() {
        long spareBytes = spareBytes(Growth.SLIGHT);
        return spareBytes > 0
            ? Math.ceilDiv(spareBytes, IN_FLIGHT_SHARE) - inFlightBytes.get()
            : Long.MAX_VALUE;
      }

      @Override
      public void reserve(long bytes) {
        inFlightBytes.addAndGet(bytes);
      }

      @Override
      public long mostUnwrittenBytes() {
        return Math.max(roomBytes() / UNWRITTEN_SHARE, LEAST_UNWRITTEN_BYTES);
      }

      private long spareBytes(Growth growth) {
        Measurement measured = last;
        long unmeasuredBytes = writtenBytes() - measured.writtenBytes();
        Reserve.Pressure pressure =
            new Reserve.Pressure(
                measured.store().resultBytes(),
                groupResultBytes.getAsLong(),
                rationedMillis,
                measured.unmergedBytes() + unmeasuredBytes);
        long promisedBytes = growth == Growth.LASTING ? measured.store().promisedBytes() : 0;
        return Math.min(measured.roomBytes() - unmeasuredBytes - promisedBytes, otherRoomBytes)
            - reserve.stopBytes(growth, pressure);
      }
    };
  }

  @Override
  public void close() {
    closed = true;
  }
}
