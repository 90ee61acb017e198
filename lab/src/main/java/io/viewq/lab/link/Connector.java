package io.viewq.lab.link;

import java.util.concurrent.CompletableFuture;

/** Opens sessions through one of a cluster's interfaces, and owns their threads and connections. */
public interface Connector extends AutoCloseable {
  /** Called by one thread at a time. */
  CompletableFuture<Link> open(String zone, String worker);

  @Override
  void close();
}
