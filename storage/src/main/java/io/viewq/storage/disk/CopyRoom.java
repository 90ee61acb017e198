package io.viewq.storage.disk;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/**
 * Decides whether a whole copy of a group may be made on this disk. A copy begins only if all of it
 * fits beside the copies that are under way, and ends early if other writes take that room. New
 * tasks never wait for a reservation. For any thread.
 */
public final class CopyRoom {
  /** What a copy is for, with the most urgent first. None yields to a less urgent one. */
  public enum Purpose {
    /** A group may be waiting for this replica, so it may take a part of the reserve. */
    RECOVERY,
    /** It stops just short of a low disk. */
    SPLIT,
    /** It stops far enough short of a low disk to leave the node's own groups room to grow. */
    STANDBY
  }

  /** Asks for room for a copy of the store with that number. */
  public record Request(Purpose purpose, int store) {}

  /** Room for one copy. Close it when the copy has ended. */
  public final class Reservation implements AutoCloseable {
    private final Purpose purpose;
    private final long bytes;
    private volatile long writtenBytes;

    private Reservation(Purpose purpose, long bytes) {
      this.purpose = purpose;
      this.bytes = bytes;
    }

    /** Takes the copy's size so far, and returns whether it may go on. */
    public boolean allowsMoreAfter(long bytesSoFar) {
      writtenBytes = bytesSoFar;
      return roomBytes(purpose) > 0;
    }

    @Override
    public void close() {
      synchronized (CopyRoom.this) {
        reservations.remove(this);
      }
    }
  }

  private final ToLongFunction<Purpose> room;
  private final IntToLongFunction storedBytes;
  private final Set<Reservation> reservations = new HashSet<>();

  /**
   * @param room gives what such copies may still take. It is cheap
   * @param storedBytes estimates a store's size, and may read the disk for that
   */
  public CopyRoom(ToLongFunction<Purpose> room, IntToLongFunction storedBytes) {
    this.room = room;
    this.storedBytes = storedBytes;
  }

  public static CopyRoom unlimited() {
    return new CopyRoom(_ -> Long.MAX_VALUE, _ -> 0);
  }

  /** Returns what such copies may still take, which is negative if the disk is fuller than that. */
  public long roomBytes(Purpose purpose) {
    return room.applyAsLong(purpose);
  }

  /** Like {@link #reserve(Purpose, long)}, but may read the disk. */
  public Reservation reserve(Request request) {
    return reserve(request.purpose(), storedBytes.applyAsLong(request.store()));
  }

  /**
   * Reserves room for a copy of that size.
   *
   * @throws UncheckedIOException caused by a {@link DiskFullException}, if it does not fit
   */
  public synchronized Reservation reserve(Purpose purpose, long bytes) {
    long leftBytes = roomBytes(purpose);
    for (Reservation other : reservations) {
      if (other.purpose.compareTo(purpose) <= 0) {
        leftBytes -= Math.max(0, other.bytes - other.writtenBytes);
      }
    }
    if (leftBytes <= bytes) {
      DiskFullException lack =
          new DiskFullException(
              "a copy of about %d MiB; free at least %d MiB on this node"
                  .formatted(bytes >> 20, ((bytes - leftBytes) >> 20) + 1));
      throw new UncheckedIOException(lack.getMessage(), lack);
    }
    Reservation granted = new Reservation(purpose, bytes);
    reservations.add(granted);
    return granted;
  }
}
