package io.viewq.storage.log;

import io.viewq.group.Clock;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What the log uses of its node. No executor may run a task inside the call that hands it over.
 *
 * @param ordering the thread that calls the journals. After each task it drains the replicas and
 *     calls {@link SharedLog#commit}
 * @param writer writes and syncs; it is given one task at a time
 * @param reader reads entries for replicas that lag
 * @param janitor prepares and removes segments; it is given one task at a time
 * @param failed told, on any thread, that the disk has failed or is damaged. It must stop the node
 */
public record LogHost(
    Executor ordering,
    Executor writer,
    Executor reader,
    Executor janitor,
    Clock clock,
    Consumer<Throwable> failed) {}
