package io.viewq.dispatch;

import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;

/** The bounds on what one replica has under way: its own, and those that it shares with others. */
final class Admission {
  /** Of waiting claims, and of all other requests together. */
  static final int MAX_REQUESTS = 1 << 16;

  private static final long MAX_BYTES = 64 << 20;

  /** A request is held decoded, as a message in a bundle, and as an entry of the log. */
  private static final int COPIES = 3;

  private static final int CALL_HEAP_BYTES = 768;
  private static final int PART_HEAP_BYTES = 192;

  private final Budgets own = new Budgets(MAX_REQUESTS, MAX_BYTES, MAX_BYTES);
  private final RequestMemory shared;
  private long heapBytes;

  Admission(RequestMemory shared) {
    this.shared = shared;
  }

  boolean hasRoomFor(Request request) {
    int heap = heapBytesOf(request);
    return own.of(request).hasRoom()
        && (shared.budgetFor(request, heap).hasRoom() || heapBytes + heap <= shared.assuredBytes);
  }

  /** Whether there is room outside the reserves, which are also kept of the assured heap. */
  boolean hasRoomToSpareFor(Request request) {
    int heap = heapBytesOf(request);
    return own.of(request).hasRoomToSpare()
        && (shared.budgetFor(request, heap).hasRoomToSpare()
            || heapBytes + heap <= shared.assuredBytes / 2);
  }

  boolean hasRoomToWait() {
    return own.hasRoomToWait() && shared.small.hasRoomToWait();
  }

  void take(Request request) {
    int heap = heapBytesOf(request);
    own.of(request).take(request.getSerializedSize());
    shared.budgetFor(request, heap).take(heap);
    heapBytes += heap;
  }

  void giveBack(Request request) {
    int heap = heapBytesOf(request);
    own.of(request).giveBack(request.getSerializedSize());
    shared.budgetFor(request, heap).giveBack(heap);
    heapBytes -= heap;
  }

  private static int heapBytesOf(Request request) {
    Write write = request.getWrite();
    int parts = write.getEnqueue().getTasksCount() + write.getClaim().getQueuesCount();
    return CALL_HEAP_BYTES + PART_HEAP_BYTES * parts + COPIES * request.getSerializedSize();
  }
}
