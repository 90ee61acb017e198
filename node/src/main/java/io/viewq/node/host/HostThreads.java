package io.viewq.node.host;

import io.viewq.group.detector.Health;
import io.viewq.loop.Scheduler;
import io.viewq.loop.Watchdog;
import io.viewq.loop.Workers;
import java.util.function.BooleanSupplier;

/**
 * The threads on which a host runs. Whoever makes them starts them once the host is made.
 *
 * @param ordering runs the replicas and the data links; the log must have been given the same one
 * @param detector runs the failure detector and the heartbeat links
 * @param appliers run the dispatchers
 * @param deadlines answers the requests that a blocked dispatcher does not
 * @param starvation tells the detector, at each tick, whether the machine is {@linkplain
 *     Health#starved starved}
 */
public record HostThreads(
    Scheduler ordering,
    Scheduler detector,
    Workers appliers,
    Watchdog deadlines,
    BooleanSupplier starvation) {}
