package io.viewq.node.host;

import io.viewq.cluster.config.MemoryPlan;
import io.viewq.loop.Alarms;
import io.viewq.loop.SharedBudget;
import io.viewq.loop.Workers;
import io.viewq.service.RequestMemory;
import io.viewq.service.holders.HolderWaits;
import java.util.concurrent.atomic.LongAdder;

/**
 * What a node's dispatchers share.
 *
 * @param waiting bounds the requests that no dispatcher has seen yet
 * @param admitted bounds those that the dispatchers have under way
 * @param deadlines has a thread that no disk can block; see {@link WatchedRequest}
 * @param requests counts those that have been offered
 */
record ApplyResources(
    Workers workers,
    SharedBudget waiting,
    RequestMemory admitted,
    Alarms deadlines,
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
        threads.deadlines(),
        holders,
        new LongAdder());
  }
}
