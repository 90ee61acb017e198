package io.viewq.lab.link;

import java.util.concurrent.CompletableFuture;

/**
 * One device's session. A link retries an operation, under one ID, until it is decided; a future
 * fails only if the cluster has refused for good. Futures complete on I/O threads.
 */
public interface Link {
  CompletableFuture<Answer> send(Operation operation);

  CompletableFuture<?> setCapacity(String lock, int capacity);

  /** Reads the counts of a queue in the session's zone. */
  CompletableFuture<Counts> count(String queue);
}
