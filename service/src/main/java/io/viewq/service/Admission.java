package io.viewq.service;

import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Request;
import java.util.HashMap;
import java.util.Map;

/** The bounds on what one replica has under way: its own, and those that it shares with others. */
final class Admission {
  /** Of one zone's waiting claims, and of all other requests together. */
  static final int MAX_REQUESTS = 1 << 16;

  private static final long MAX_BYTES = 64 << 20;

  /** Beside its decoded form, a request is a message in a bundle, and an entry of the log. */
  private static final int ENCODED_COPIES = 2;

  private static final int CALL_HEAP_BYTES = 768;

  /** A zone with more reads under way leaves the last of their room to other zones. */
  private static final int FEW_READS = 64;

  private final RequestBudgets own = new RequestBudgets(MAX_REQUESTS, MAX_BYTES);
  private final WaitingClaimLimit ownWaits =
      WaitingClaimLimit.givingOneZone(MAX_REQUESTS, MAX_BYTES);
  private final Map<String, Integer> readsByZone = new HashMap<>();
  private final RequestMemory shared;
  private long heapBytes;
  private int largeRequests;

  Admission(RequestMemory shared) {
    this.shared = shared;
  }

  boolean hasRoomFor(Request request) {
    int heap = heapBytesOf(request);
    boolean isAssured = heapBytes + heap <= shared.assuredBytes;
    if (Call.waits(request)) {
      return ownWaits.hasRoomFor(request.getZone())
          && (shared.waits.hasRoomFor(request.getZone()) || isAssured);
    }
    if (Call.isRead(request) && readsByZone.getOrDefault(request.getZone(), 0) >= FEW_READS) {
      return hasRoomToSpareFor(request);
    }
    return own.of(request).hasRoom()
        && (shared.budgetFor(request, heap).hasRoom()
            || isAssured
            || (isLarge(request) && largeRequests == 0 && shared.mayOverdraw()));
  }

  /** Whether there is room outside the reserves, which are also kept of the assured heap. */
  boolean hasRoomToSpareFor(Request request) {
    if (Call.waits(request)) {
      return hasRoomFor(request) && hasRoomToWait();
    }
    int heap = heapBytesOf(request);
    return own.of(request).hasRoomToSpare()
        && (shared.budgetFor(request, heap).hasRoomToSpare()
            || heapBytes + heap <= shared.assuredBytes / 2);
  }

  /** Whether a waiting claim of any zone would find room. */
  boolean hasRoomToWait() {
    return !ownWaits.isCrowded() && !shared.waits.isCrowded();
  }

  /** Whether every call that was admitted is over. */
  boolean isEmpty() {
    return heapBytes == 0;
  }

  void take(Request request) {
    int heap = heapBytesOf(request);
    heapBytes += heap;
    if (Call.waits(request)) {
      ownWaits.take(request.getZone(), request.getSerializedSize());
      shared.waits.take(request.getZone(), heap);
      return;
    }
    own.of(request).take(request.getSerializedSize());
    shared.budgetFor(request, heap).take(heap);
    count(request, 1);
    if (isLarge(request)) {
      shared.awaitedLarge.incrementAndGet();
    }
  }

  /** Notes, once, that nobody waits for the request any more. Its group may still hold it. */
  void stopAwaiting(Request request) {
    if (isLarge(request)) {
      shared.awaitedLarge.decrementAndGet();
    }
  }

  void giveBack(Request request) {
    int heap = heapBytesOf(request);
    heapBytes -= heap;
    if (Call.waits(request)) {
      ownWaits.giveBack(request.getZone(), request.getSerializedSize());
      shared.waits.giveBack(request.getZone(), heap);
      return;
    }
    own.of(request).giveBack(request.getSerializedSize());
    shared.budgetFor(request, heap).giveBack(heap);
    count(request, -1);
  }

  private void count(Request request, int change) {
    largeRequests += isLarge(request) ? change : 0;
    if (Call.isRead(request)) {
      readsByZone.merge(request.getZone(), change, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  private static boolean isLarge(Request request) {
    return heapBytesOf(request) > RequestMemory.SMALL_BYTES && !Call.waits(request);
  }

  private static int heapBytesOf(Request request) {
    return CALL_HEAP_BYTES
        + Requests.decodedBytes(request)
        + ENCODED_COPIES * request.getSerializedSize();
  }
}
