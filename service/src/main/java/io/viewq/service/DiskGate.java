package io.viewq.service;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.DiskRoom;
import io.viewq.rows.Growth;
import io.viewq.state.StateMachine;
import io.viewq.state.tasks.EntryLimits;
import io.viewq.state.tasks.FinishingSpace;
import io.viewq.state.validation.ValidRequest;

/**
 * Keeps a replica from multicasting what the disks could not hold. Once an operation is ordered,
 * every replica must store it and keep its result, so this is the last moment to say no.
 *
 * <p>A claim of a few bytes may store megabytes. So each operation reserves the most that it could
 * add, until it has been applied and the disk's own figures count it.
 */
final class DiskGate {
  /** Names, tokens and links, in the log, the task's rows and the remembered result. */
  private static final int OVERHEAD_BYTES = 512;

  /** In the log and in the store, or later as a completion's result and a reply's payload. */
  private static final int COPIES = 2;

  /** A claim ends with the task that takes its payloads to the size of the largest request. */
  private static final long MOST_CLAIMED_BYTES = Limits.REQUEST_BYTES + Limits.PAYLOAD_BYTES;

  /** A changed task may have index pages of its own, which are stored again with their undo. */
  private static final long PAGE_BYTES = 64 << 10;

  private final StateMachine state;
  private DiskRoom room = DiskRoom.UNLIMITED;
  private long reservedBytes;
  private boolean needsLowDisk;

  DiskGate(StateMachine state) {
    this.state = state;
  }

  /**
   * Returns what a request that was just admitted reserves in flight. Index pages take the disk
   * only until they are merged, so they refuse no request. But one with too many for the room goes
   * alone.
   */
  long reservationFor(Call call) {
    long mostBytes = call.mostDiskBytes();
    ValidRequest request = call.request();
    long tasks = mostTasksOf(request) + (waitsForItsPages(request) ? mostChangedBy(request) : 0);
    long furtherBytes =
        PAGE_BYTES * tasks + (isBulkUpdate(request) ? room.bulkChangeBytes() : 0) - mostBytes;
    return furtherBytes <= 0
        ? mostBytes
        : mostBytes + Math.clamp(room.unreservedBytes(), 0, furtherBytes);
  }

  /** The rest of an operation with a {@code where} is paced like the timers' requeues. */
  private static long mostChangedBy(ValidRequest request) {
    return request.hasWhere() ? EntryLimits.FIRST_STEPS : 1;
  }

  private static long mostTasksOf(ValidRequest request) {
    return request.command() == Write.CommandCase.CLAIM_TASK ? 1 : request.claimMax();
  }

  /** A holder's commands never wait for merges, since its lease would run out meanwhile. */
  private static boolean waitsForItsPages(ValidRequest request) {
    return switch (request.command()) {
      case CANCEL, RELEASE, UPDATE -> true;
      case COMPLETE, REQUEUE, EXTEND -> false;
      case ENQUEUE, CLAIM, CLAIM_TASK, CONFIGURE, COMMAND_NOT_SET -> false;
    };
  }

  /** Returns the most that a request can add to a disk for longer. */
  static int mostBytesOf(ValidRequest request) {
    long tasks = mostTasksOf(request);
    return Math.toIntExact(
        Math.min(tasks * Limits.PAYLOAD_BYTES, MOST_CLAIMED_BYTES)
            + OVERHEAD_BYTES * (1 + tasks + request.taskCount())
            + (long) COPIES * request.size());
  }

  void setRoom(DiskRoom next) {
    room.reserve(-reservedBytes);
    next.reserve(reservedBytes);
    room = next;
  }

  void setNeedsLowDisk(boolean needsLowDisk) {
    this.needsLowDisk = needsLowDisk;
  }

  /** Replaces this replica's reservation. */
  void setReserved(long bytes) {
    if (bytes != reservedBytes) {
      room.reserve(bytes - reservedBytes);
      reservedBytes = bytes;
    }
  }

  /**
   * Whether another operation may take off. A group stops at as much as it leaves to the others.
   * The last operation may overshoot, or else a large one could never go.
   */
  boolean hasRoomInFlight() {
    return reservedBytes < room.unreservedBytes();
  }

  /** Returns how many tasks one timer message may requeue. Each may have pages of its own. */
  int mostRequeues() {
    return Math.clamp(room.mostUnwrittenBytes() / PAGE_BYTES, 1, Integer.MAX_VALUE);
  }

  /** Whether further pages should wait until those that were written have been merged. */
  boolean awaitsMerges() {
    return !room.admits(Growth.PAGES);
  }

  boolean admitsSlight() {
    return room.admits(Growth.SLIGHT);
  }

  /** Whether the cache holds more changes than the disk could take by surprise. */
  boolean needsWriteBack() {
    return state.unwrittenTaskBytes() > room.mostUnwrittenBytes();
  }

  /** Whether the request adds too little to have to wait for those in flight. */
  boolean isSlight(ValidRequest request) {
    return growthOf(request) == Growth.SLIGHT;
  }

  /**
   * Whether the request may be sent. It reserves before it asks, so that groups that ask at once
   * see each other; the caller then sets the reservation right. A request about a settled operation
   * must get its answer.
   */
  boolean admit(Call call) {
    ValidRequest request = call.request();
    setReserved(reservedBytes + call.mostDiskBytes());
    boolean hasRoom = room.admits(Growth.LASTING) || room.admits(growthOf(request));
    // Other nodes do not say how much of their room for finishing tasks is left.
    boolean mayFillOthers = needsLowDisk && isUpdate(request) && room.isAmpleHere();
    return (hasRoom && !mayFillOthers && fitsBehindJobs(request))
        || state.forecasts().storesNothing(request);
  }

  /**
   * Nothing stops a running update, and each adds an event to its tasks. The room for finishing a
   * task covers one such event, so only updates of the same tasks need more.
   */
  private boolean fitsBehindJobs(ValidRequest request) {
    if (!isBulkUpdate(request)) {
      return true;
    }
    long others =
        state
            .board()
            .updatesOverlapping(
                request.zone(), request.request().getWrite().getUpdate().getWhere());
    return room.admitsLastingAfter(others * room.bulkChangeBytes());
  }

  private static boolean isBulkUpdate(ValidRequest request) {
    return isUpdate(request) && request.hasWhere();
  }

  private static boolean isUpdate(ValidRequest request) {
    return request.command() == Write.CommandCase.UPDATE;
  }

  private Growth growthOf(ValidRequest request) {
    if (request.kind() == Request.KindCase.OPEN_SESSION) {
      return Growth.SESSION;
    }
    if (request.command() == Write.CommandCase.ENQUEUE
        || isUpdate(request)
        || request.longestText() > FinishingSpace.SLIGHT_TEXT_BYTES) {
      return Growth.LASTING;
    }
    boolean mayFindTasks =
        request.command() == Write.CommandCase.CLAIM_TASK
            || request.claimQueues().stream()
                .anyMatch(queue -> state.claimable(request.zone(), queue) > 0);
    if (mayFindTasks) {
      return Growth.PAYLOADS;
    }
    return waitsForItsPages(request) ? Growth.PAGES : Growth.SLIGHT;
  }
}
