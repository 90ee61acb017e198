package io.viewq.service;

import io.viewq.protocol.Limits;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.DiskRoom;
import io.viewq.rows.Growth;
import io.viewq.state.StateMachine;
import io.viewq.state.tasks.EntryLimits;
import io.viewq.state.tasks.FinishingSpace;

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
  long reservationFor(Request request) {
    long mostBytes = mostBytesOf(request);
    Write write = request.getWrite();
    long tasks = mostTasksOf(write) + (waitsForItsPages(write) ? mostChangedBy(write) : 0);
    long furtherBytes =
        PAGE_BYTES * tasks + (isBulkUpdate(write) ? room.bulkChangeBytes() : 0) - mostBytes;
    return furtherBytes <= 0
        ? mostBytes
        : mostBytes + Math.clamp(room.unreservedBytes(), 0, furtherBytes);
  }

  /** The rest of an operation with a {@code where} is paced like the timers' requeues. */
  private static long mostChangedBy(Write write) {
    return Requests.whereOf(write).isPresent() ? EntryLimits.FIRST_STEPS : 1;
  }

  private static long mostTasksOf(Write write) {
    Claim claim = claimIn(write);
    return claim.getQueuesCount() > 0 || write.hasClaimTask() ? Math.max(1, claim.getMax()) : 0;
  }

  /** A holder's commands never wait for merges, since its lease would run out meanwhile. */
  private static boolean waitsForItsPages(Write write) {
    return switch (write.getCommandCase()) {
      case CANCEL, RELEASE, UPDATE -> true;
      case COMPLETE, REQUEUE, EXTEND -> false;
      case ENQUEUE, CLAIM, CLAIM_TASK, CONFIGURE, COMMAND_NOT_SET -> false;
    };
  }

  /** Returns the most that a request can add to a disk for longer. */
  private static long mostBytesOf(Request request) {
    Write write = request.getWrite();
    long tasks = mostTasksOf(write);
    return Math.min(tasks * Limits.PAYLOAD_BYTES, MOST_CLAIMED_BYTES)
        + OVERHEAD_BYTES
            * (1 + tasks + write.getEnqueue().getTasksCount() + write.getComplete().getTasksCount())
        + (long) COPIES * request.getSerializedSize();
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
  boolean isSlight(Request request) {
    return growthOf(request) == Growth.SLIGHT;
  }

  /**
   * Whether the request may be sent. It reserves before it asks, so that groups that ask at once
   * see each other; the caller then sets the reservation right. A request about a settled operation
   * must get its answer.
   */
  boolean admit(Request request) {
    setReserved(reservedBytes + mostBytesOf(request));
    boolean hasRoom = room.admits(Growth.LASTING) || room.admits(growthOf(request));
    // Other nodes do not say how much of their room for finishing tasks is left.
    boolean mayFillOthers = request.getWrite().hasUpdate() && needsLowDisk && room.isAmpleHere();
    return (hasRoom && !mayFillOthers && fitsBehindJobs(request))
        || state.forecasts().storesNothing(request);
  }

  /**
   * Nothing stops a running update, and each adds an event to its tasks. The room for finishing a
   * task covers one such event, so only updates of the same tasks need more.
   */
  private boolean fitsBehindJobs(Request request) {
    Write write = request.getWrite();
    if (!isBulkUpdate(write)) {
      return true;
    }
    long others = state.board().updatesOverlapping(request.getZone(), write.getUpdate().getWhere());
    return room.admitsLastingAfter(others * room.bulkChangeBytes());
  }

  private static boolean isBulkUpdate(Write write) {
    return write.getUpdate().hasWhere();
  }

  private Growth growthOf(Request request) {
    Write write = request.getWrite();
    if (request.hasOpenSession()) {
      return Growth.SESSION;
    }
    if (write.hasEnqueue()
        || write.hasUpdate()
        || longestTextIn(write) > FinishingSpace.SLIGHT_TEXT_BYTES) {
      return Growth.LASTING;
    }
    boolean mayFindTasks =
        write.hasClaimTask()
            || claimIn(write).getQueuesList().stream()
                .anyMatch(queue -> state.claimable(request.getZone(), queue) > 0);
    if (mayFindTasks) {
      return Growth.PAYLOADS;
    }
    return waitsForItsPages(write) ? Growth.PAGES : Growth.SLIGHT;
  }

  /** Results and reasons stay in events. */
  private static int longestTextIn(Write write) {
    int longest = write.getComplete().getResult().size();
    for (Completion each : write.getComplete().getTasksList()) {
      longest = Math.max(longest, each.getResult().size());
    }
    return longest
        + write.getRequeue().getReasonBytes().size()
        + write.getRelease().getReasonBytes().size();
  }

  private static Claim claimIn(Write write) {
    return write.hasComplete() ? write.getComplete().getNext() : write.getClaim();
  }
}
