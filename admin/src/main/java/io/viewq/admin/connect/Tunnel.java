package io.viewq.admin.connect;

import io.viewq.cluster.config.Address;
import io.viewq.protocol.wire.ClusterMap;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds out whether a command reached its node only by way of a tunnel, a port forward or a
 * balancer. The addresses in the cluster's map are then of no use to the command.
 */
final class Tunnel implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final int MOST_ASKED = 16;
  private static final int OTHER_CLUSTER = 421;

  private record Probe(Address address, CompletableFuture<Boolean> leadsToCluster) {}

  private final Optional<HttpClient> http;

  /** The node's own address comes first. There are none if the user gave that address. */
  private final List<Probe> probes;

  /** Begins to look, for the node that answered with this map at one of the given addresses. */
  Tunnel(List<String> given, ClusterMap map, Credentials credentials) {
    List<Address> seeds = given.stream().map(Address::parse).toList();
    Optional<Address> own = addressOfAuthor(map).filter(address -> !seeds.contains(address));
    http = own.map(_ -> credentials.httpClient());
    probes =
        own.stream()
            .flatMap(address -> Stream.concat(Stream.of(address), seeds.stream().limit(MOST_ASKED)))
            .map(address -> probe(address, credentials))
            .toList();
  }

  /** Returns the address that a map lists for the node that it came from. */
  static Optional<Address> addressOfAuthor(ClusterMap map) {
    return map.getNodesList().stream()
        .filter(node -> node.getNumber() == map.getNode())
        .map(node -> new Address(node.getHost(), node.getPort()))
        .findAny();
  }

  /** Returns a given address that works, if the node's own does not. */
  Optional<Address> entrance() {
    return probes.stream()
        .filter(probe -> probe.leadsToCluster().join())
        .findFirst()
        .filter(probe -> !probe.equals(probes.getFirst()))
        .map(Probe::address);
  }

  @Override
  public void close() {
    http.ifPresent(HttpClient::shutdownNow);
  }

  private Probe probe(Address address, Credentials credentials) {
    return new Probe(
        address,
        WholeAnswer.to(
                credentials.request(address, "/v1/whoami").timeout(PATIENCE).build(),
                http.orElseThrow())
            .handle((answer, _) -> answer != null && answer.statusCode() != OTHER_CLUSTER));
  }
}
