package io.viewq.fleet.link;

import io.viewq.client.IoThreads;
import io.viewq.client.ViewqClient;
import io.viewq.server.config.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Deals devices over Java clients with default settings, each with its own connections. */
public final class NativeConnector implements Connector {
  private final IoThreads threads;
  private final List<ViewqClient> clients;
  private int opened;

  public NativeConnector(List<Address> nodes, int clients, int threads) {
    this.threads = new IoThreads(threads);
    ViewqClient.Builder builder =
        ViewqClient.builder(nodes.stream().map(Address::toString).toList()).threads(this.threads);
    this.clients = Stream.generate(builder::build).limit(clients).toList();
  }

  @Override
  public CompletableFuture<Link> open(String zone, String worker) {
    ViewqClient client = clients.get(opened++ % clients.size());
    return client.zone(zone).openSession(worker).start().thenApply(NativeLink::new);
  }

  @Override
  public void close() {
    threads.close();
  }
}
