package io.viewq.node.host;

import io.viewq.cluster.config.MemoryPlan;
import io.viewq.loop.SharedBudget;
import io.viewq.loop.Workers;
import io.viewq.service.CallDeadlines;
import io.viewq.service.RequestMemory;
import io.viewq.service.holders.HolderWaits;
import java.util.concurrent.atomic.LongAdder;

/**
 * What a node's dispatchers share.
 *
 * @param waiting bounds the requests that no dispatcher has seen yet
 * @param admitted bounds those that the dispatchers have under way
 * @param deadlines answers the requests that a blocked dispatcher does not
 * @param requests counts those that have been offered
 */
record ApplyResources(
    Workers workers,
    SharedBudget waiting,
    RequestMemory admitted,
    CallDeadlines deadlines,
    HolderWaits holders,
    LongAdder requests) {
  ApplyResources(HostThreads threads, MemoryPlan memory, int groups, HolderWaits holders) {
    this(
        threads.appliers(),
        new SharedBudget(memory.arrivalBytes()),
        new RequestMemory(
            memory.requestBytes(),
            memory.assuredRequestBytes() / groups,
            memory.largeInFlightBytes()),
        new CallDeadlines(),
        holders,
        new LongAdder());
  }
}
