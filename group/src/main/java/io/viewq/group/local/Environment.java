package io.viewq.group.local;

import io.viewq.group.Clock;
import io.viewq.group.EntryMemory;
import io.viewq.group.Incarnation;
import io.viewq.group.Journal;
import io.viewq.group.TransferSlots;
import io.viewq.group.message.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * All that a replica uses of the world outside.
 *
 * @param random differs for each replica that is started, even of one group in one process
 * @param thread runs a task on the replica's thread, later, and then {@link Replica#drain}
 * @param transferSlots shared by a node's replicas
 * @param memory shared by a node's replicas
 */
public record Environment(
    Incarnation incarnation,
    Clock clock,
    RandomGenerator random,
    Journal journal,
    HostRecords records,
    Transport transport,
    Executor thread,
    TransferSlots transferSlots,
    EntryMemory memory) {

  /** Brings a future's outcome back to the replica's thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // The stage only hands a task over.
  public <T> void await(CompletableFuture<T> future, Consumer<T> done, Consumer<Throwable> failed) {
    future.whenComplete(
        (value, failure) ->
            thread.execute(
                failure == null ? () -> done.accept(value) : () -> failed.accept(failure)));
  }
}
