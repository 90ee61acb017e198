package io.viewq.lab.link;

import io.viewq.admin.connect.Credentials;
import io.viewq.client.IoThreads;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Deals devices over Java clients, each with its own connections and token. Devices that are opened
 * one after another share a client, and so a thread, which spares them contending for their zone's
 * ledger.
 */
public final class NativeConnector implements Connector {
  /** Each client keeps track of all that it is given, which adds up in a large cluster. */
  private static final int SEEDS = 8;

  private final List<String> nodes;
  private final Credentials credentials;
  private final IoThreads threads;
  private final int devices;

  private final int clients;
  private final List<CompletableFuture<ViewqClient>> made = new ArrayList<>();
  private String tokenHolder = "";
  private long opened;

  public NativeConnector(
      List<Address> nodes, Credentials credentials, int devices, int clients, int threads) {
    this.nodes = nodes.stream().map(Address::toString).toList();
    this.credentials = credentials;
    this.devices = devices;
    this.threads = new IoThreads(threads);
    this.clients = clients;
  }

  @Override
  public CompletableFuture<Link> open(String zone, String worker) {
    boolean isFirstOnItsClient = opened++ * clients / devices >= made.size();
    if (isFirstOnItsClient) {
      tokenHolder = worker;
      made.add(credentials.ofWorker(worker).thenApply(this::newClient));
    }
    // A token may act only as its own worker, or as one whose name extends that.
    String name = isFirstOnItsClient ? worker : tokenHolder + "/" + opened;
    return made.getLast()
        .thenCompose(through -> through.zone(zone).openSession(name).start())
        .thenApply(NativeLink::new);
  }

  @Override
  public void close() {
    threads.close();
  }

  private ViewqClient newClient(Credentials own) {
    // The fleet bounds its own calls, at about one for each device.
    return own.withOwnSessions()
        .javaClient(someNodes())
        .threads(threads)
        .maxPending(Integer.MAX_VALUE)
        .build();
  }

  private List<String> someNodes() {
    return ThreadLocalRandom.current()
        .ints(0, nodes.size())
        .distinct()
        .limit(Math.min(SEEDS, nodes.size()))
        .mapToObj(nodes::get)
        .toList();
  }
}
