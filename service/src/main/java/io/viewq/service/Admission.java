package io.viewq.service;

import java.util.Map;
import java.util.function.Consumer;

/**
 * Gives calls their permits, within the bounds on what one replica has under way: its own, and
 * those that it shares with others. All that a call holds comes back through {@link #release}.
 */
final class Admission {
  /** Of one zone's waiting claims, and of all other requests together. */
  static final int MAX_REQUESTS = 1 << 16;

  private static final long MAX_BYTES = 64 << 20;

  /** A zone with more reads under way leaves the last of their room to other zones. */
  private static final int FEW_READS = 64;

  /** By this much, each running dispatcher may overshoot a shared budget. */
  private static final long MOST_UNPUBLISHED_BYTES = 128 << 10;

  private final RequestBudgets own = new RequestBudgets(MAX_REQUESTS, MAX_BYTES);
  private final WaitingClaimLimit ownWaits =
      WaitingClaimLimit.givingOneZone(MAX_REQUESTS, MAX_BYTES);
  private final Map<String, Integer> readsByZone = new ShrinkingMap<>();
  private final DueCalls due = new DueCalls();
  private final RequestMemory shared;

  // Its views of the node's budgets.
  private final RequestBudgets sharedSmall;
  private final RequestBudget sharedLarge;
  private final RequestBudget sharedLargeEnqueues;

  private final Consumer<Call> releaseTurns;

  private long heapBytes;
  private int largeRequests;

  /** The heap of all that has come or gone since {@link #publish}. */
  private long unpublishedBytes;

  /** Takes what gives back the turns that a call may have taken since it was admitted. */
  Admission(RequestMemory shared, Consumer<Call> releaseTurns) {
    this.shared = shared;
    this.sharedSmall = new RequestBudgets(shared.small);
    this.sharedLarge = shared.large.view(null);
    this.sharedLargeEnqueues = shared.largeEnqueues.view(sharedLarge);
    this.releaseTurns = releaseTurns;
  }

  boolean hasRoomFor(Call call) {
    boolean isAssured = heapBytes + call.heapBytes() <= shared.assuredBytes;
    if (call.waits()) {
      return ownWaits.hasRoomFor(call.zone())
          && (isAssured || shared.waits.hasRoomFor(call.zone()));
    }
    if (call.isRead() && readsByZone.getOrDefault(call.zone(), 0) >= FEW_READS) {
      return hasRoomToSpareFor(call);
    }
    return own.of(call).hasRoom()
        && (isAssured
            || sharedBudgetOf(call).hasRoom()
            || (isLarge(call) && largeRequests == 0 && shared.mayOverdraw()));
  }

  /** Whether there is room outside the reserves, which are also kept of the assured heap. */
  boolean hasRoomToSpareFor(Call call) {
    if (call.waits()) {
      return hasRoomFor(call) && hasRoomToWait();
    }
    return own.of(call).hasRoomToSpare()
        && (heapBytes + call.heapBytes() <= shared.assuredBytes / 2
            || sharedBudgetOf(call).hasRoomToSpare());
  }

  /** Whether a waiting claim of any zone would find room. */
  boolean hasRoomToWait() {
    return !ownWaits.isCrowded() && !shared.waits.isCrowded();
  }

  /** Whether every call that was admitted is over. */
  boolean isEmpty() {
    return heapBytes == 0;
  }

  /** Whether a call that is not over may have its deadline by then. */
  boolean mayHaveAnyDueBy(long millis) {
    return due.mayHaveAnyBy(millis);
  }

  void admit(Call call) {
    call.admit(this);
    count(call, 1);
    due.add(call.deadlineMillis());
    if (isLarge(call)) {
      shared.awaitedLarge.incrementAndGet();
    }
  }

  /** Notes, once, that nobody waits for the request any more. Its group may still hold it. */
  void stopAwaiting(Call call) {
    if (isLarge(call)) {
      shared.awaitedLarge.decrementAndGet();
    }
  }

  void release(Call call) {
    count(call, -1);
    due.remove(call.deadlineMillis());
    releaseTurns.accept(call);
  }

  /** Shows the node's other replicas what this one holds. It is due at the end of each pass. */
  void publish() {
    if (unpublishedBytes > 0) {
      sharedSmall.publish();
      sharedLarge.publish();
      sharedLargeEnqueues.publish();
      unpublishedBytes = 0;
    }
  }

  private void count(Call call, int sign) {
    int heap = sign * call.heapBytes();
    int size = sign * call.size();
    heapBytes += heap;
    if (call.waits()) {
      ownWaits.add(call.zone(), sign, size);
      shared.waits.add(call.zone(), sign, heap);
      return;
    }
    own.of(call).add(sign, size);
    sharedBudgetOf(call).add(sign, heap);
    largeRequests += isLarge(call) ? sign : 0;
    unpublishedBytes += call.heapBytes();
    if (isLarge(call) || unpublishedBytes > MOST_UNPUBLISHED_BYTES) {
      publish();
    }
    if (call.isRead()) {
      readsByZone.merge(call.zone(), sign, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  private RequestBudget sharedBudgetOf(Call call) {
    if (!isLarge(call)) {
      return sharedSmall.of(call);
    }
    return call.isEnqueue() ? sharedLargeEnqueues : sharedLarge;
  }

  private static boolean isLarge(Call call) {
    return call.heapBytes() > RequestMemory.SMALL_BYTES && !call.waits();
  }
}
