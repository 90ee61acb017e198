package io.viewq.service;

import io.viewq.group.MemoryPool;
import io.viewq.protocol.Limits;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The heap that requests under way may take, over all the dispatchers of one node. Each group's own
 * bounds are set for a busy group, and add up to more than a heap.
 *
 * <p>Half is for large requests and half for all others, so that no flood of the former gets a
 * device's request refused.
 */
public final class RequestMemory {
  /** A request or an answer that takes more heap than this is large. */
  static final int SMALL_BYTES = 16 << 10;

  /** The rest is kept for other large requests, such as completions with a large result. */
  private static final double LARGE_ENQUEUE_SHARE = 0.75;

  /** Only an enqueue can be larger than this, since any other request has at most one payload. */
  private static final int LARGEST_SINGLE_BYTES = 2 * Limits.PAYLOAD_BYTES;

  private static final long MOST_ASSURED_BYTES = 1 << 20;

  final WaitingClaimLimit waits;

  /** See {@link OtherWaiters}. */
  final WaitingClaimLimit waitsElsewhere;

  final RequestBudgets small;
  final RequestBudget large;
  final RequestBudget largeEnqueues;

  /**
   * A group may always take this much heap. Without a quorum, what a group has multicast stays
   * under way, and that must not shut out the groups that can serve.
   */
  final long assuredBytes;

  /** The large requests that have yet to be answered. See {@link #mayOverdraw}. */
  final AtomicInteger awaitedLarge = new AtomicInteger();

  /** See {@link InFlightShare}. */
  final AtomicInteger busyReplicas = new AtomicInteger();

  /** See {@link LargeCalls}. */
  final MemoryPool largeInFlight;

  final BackgroundTime backgroundTime = new BackgroundTime();

  private final BulkPace bulkPace = new BulkPace();

  /**
   * Makes the budgets of one node.
   *
   * @param heapBytes for waiting claims, and as much again for all other requests together. What is
   *     known of the claims that wait at other nodes takes another eighth
   * @param assuredBytes for each group, when that is used up
   * @param largeInFlightBytes the size of the large requests in flight, with that of their answers
   */
  public RequestMemory(long heapBytes, long assuredBytes, long largeInFlightBytes) {
    this.largeInFlight = new MemoryPool(largeInFlightBytes);
    this.small = new RequestBudgets(Integer.MAX_VALUE, heapBytes / 2);
    this.waits = new WaitingClaimLimit(Integer.MAX_VALUE, heapBytes);
    this.waitsElsewhere = new WaitingClaimLimit(Integer.MAX_VALUE, heapBytes / 8);
    this.large = new RequestBudget(Integer.MAX_VALUE, heapBytes / 2);
    this.largeEnqueues = large.share(LARGE_ENQUEUE_SHARE);
    this.assuredBytes = Math.clamp(assuredBytes, SMALL_BYTES, MOST_ASSURED_BYTES);
  }

  public BulkPace bulkPace() {
    return bulkPace;
  }

  /** Whether a request of that size stands a chance of being admitted now. For any thread. */
  public boolean mayAdmit(int requestBytes) {
    return requestBytes <= LARGEST_SINGLE_BYTES || largeEnqueues.hasRoom() || mayOverdraw();
  }

  /**
   * Whether a group that holds no large request may take one although their room is full. If nobody
   * waits for what fills it, that is stuck in groups without a quorum, for as long as they are.
   * This lets one in at a time, and up to twice the room, since each may get stuck in its turn.
   */
  boolean mayOverdraw() {
    return awaitedLarge.get() == 0 && large.isBelowTwice();
  }
}
