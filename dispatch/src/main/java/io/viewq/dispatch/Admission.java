package io.viewq.dispatch;

import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;

/** The bounds on what one replica has under way: its own, and those that it shares with others. */
final class Admission {
  /** Of waiting claims, and of all other requests together. */
  static final int MAX_REQUESTS = 1 << 16;

  private static final long MAX_BYTES = 64 << 20;

  /**
   * A group may always take this much heap. Without a quorum, what a group has multicast stays
   * under way, and that must not shut out the groups that can serve.
   */
  private static final long ASSURED_HEAP_BYTES = 1 << 20;

  /** A request is held decoded, as a message in a bundle, and as an entry of the log. */
  private static final int COPIES = 3;

  private static final int CALL_HEAP_BYTES = 768;
  private static final int PART_HEAP_BYTES = 192;

  private final Budgets own = new Budgets(MAX_REQUESTS, MAX_BYTES);
  private final Budgets shared;
  private long heapBytes;

  Admission(RequestMemory memory) {
    this.shared = memory.budgets;
  }

  boolean hasRoomFor(Request request) {
    return own.of(request).hasRoom()
        && (shared.of(request).hasRoom() || fitsIn(ASSURED_HEAP_BYTES, request));
  }

  /** Whether there is room outside the reserves, which are also kept of the assured heap. */
  boolean hasRoomToSpareFor(Request request) {
    return own.of(request).hasRoomToSpare()
        && (shared.of(request).hasRoomToSpare() || fitsIn(ASSURED_HEAP_BYTES / 2, request));
  }

  boolean hasRoomToWait() {
    return own.hasRoomToWait() && shared.hasRoomToWait();
  }

  void take(Request request) {
    int heap = heapBytesOf(request);
    own.of(request).take(request.getSerializedSize());
    shared.of(request).take(heap);
    heapBytes += heap;
  }

  void giveBack(Request request) {
    int heap = heapBytesOf(request);
    own.of(request).giveBack(request.getSerializedSize());
    shared.of(request).giveBack(heap);
    heapBytes -= heap;
  }

  private boolean fitsIn(long limitBytes, Request request) {
    return heapBytes + heapBytesOf(request) <= limitBytes;
  }

  private static int heapBytesOf(Request request) {
    Write write = request.getWrite();
    int parts = write.getEnqueue().getTasksCount() + write.getClaim().getQueuesCount();
    return CALL_HEAP_BYTES + PART_HEAP_BYTES * parts + COPIES * request.getSerializedSize();
  }
}
