package io.viewq.fleet.link;

import io.viewq.client.IoThreads;
import io.viewq.client.ViewqClient;
import io.viewq.server.config.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Deals devices over Java clients, each with its own connections. Devices that are opened one after
 * another share a client, and so a thread, which spares them contending for their zone's ledger.
 */
public final class NativeConnector implements Connector {
  private final IoThreads threads;
  private final List<ViewqClient> clients;
  private final int devices;
  private long opened;

  public NativeConnector(List<Address> nodes, int devices, int clients, int threads) {
    this.devices = devices;
    this.threads = new IoThreads(threads);
    ViewqClient.Builder builder =
        ViewqClient.builder(nodes.stream().map(Address::toString).toList())
            .threads(this.threads)
            // The fleet bounds its own calls, at about one for each device.
            .maxPending(Integer.MAX_VALUE);
    this.clients = Stream.generate(builder::build).limit(clients).toList();
  }

  @Override
  public CompletableFuture<Link> open(String zone, String worker) {
    ViewqClient client = clients.get((int) (opened++ * clients.size() / devices));
    return client.zone(zone).openSession(worker).start().thenApply(NativeLink::new);
  }

  @Override
  public void close() {
    threads.close();
  }
}
