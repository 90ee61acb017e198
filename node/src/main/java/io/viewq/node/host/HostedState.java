package io.viewq.node.host;

import io.viewq.group.Checkpoint;
import io.viewq.service.Dispatcher;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A group's state on this node, a replica's or a copy's, which has a cache and must be saved.
 *
 * @param dispatcher gives that an event, later. It is for any thread, and the others for the
 *     ordering thread
 * @param saved see {@link io.viewq.group.Group#saved}
 */
record HostedState(
    Consumer<Consumer<Dispatcher>> dispatcher,
    Supplier<Checkpoint> delivered,
    Consumer<Checkpoint> saved) {

  static HostedState of(HostedGroup group) {
    ReplicaHost replica = group.replica();
    return new HostedState(
        group::execute, replica.peek()::delivered, it -> replica.touch().saved(it));
  }

  static HostedState of(HostedCopy hosted) {
    return new HostedState(hosted::execute, hosted.copy()::delivered, hosted.copy()::saved);
  }

  void execute(Consumer<Dispatcher> event) {
    dispatcher.accept(event);
  }

  /** What the call itself throws is left to stop the node, not hidden in the future. */
  <T> CompletableFuture<T> ask(Function<Dispatcher, CompletableFuture<T>> call) {
    CompletableFuture<CompletableFuture<T>> asked = new CompletableFuture<>();
    execute(to -> asked.complete(call.apply(to)));
    return asked.thenCompose(Function.identity());
  }
}
