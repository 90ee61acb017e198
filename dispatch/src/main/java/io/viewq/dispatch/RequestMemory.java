package io.viewq.dispatch;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The heap that requests under way may take, over all the dispatchers of one node. Each group's own
 * bounds are set for a busy group, and add up to more than a heap.
 */
public final class RequestMemory {
  final Budgets budgets;

  /** See {@link Allotment}. */
  final AtomicInteger busyReplicas = new AtomicInteger();

  /** Waiting claims may take that much, and so may all other requests together. */
  public RequestMemory(long heapBytes) {
    budgets = new Budgets(Integer.MAX_VALUE, heapBytes);
  }
}
