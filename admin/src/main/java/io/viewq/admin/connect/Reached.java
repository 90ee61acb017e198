package io.viewq.admin.connect;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.wire.ClusterMap;
import java.util.Optional;

/**
 * A cluster that has answered, and credentials that no other cluster accepts.
 *
 * @param tunnel where the map's node answers, if it cannot be reached at its own address
 */
public record Reached(ClusterMap map, Credentials credentials, Optional<Address> tunnel) {
  /** Returns an address for what any node can answer. */
  public Address contact() {
    return tunnel.or(() -> Tunnel.addressOfAuthor(map)).orElseThrow();
  }

  /** Fails if the command is behind a tunnel, since it needs the nodes' own addresses. */
  public void requireNoTunnel(String need) {
    if (tunnel.isPresent()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "this command reaches n%d at %s, but not at the node's own address, %s. %s, so run it where the nodes' addresses can be reached, as on one of them."
              .formatted(
                  map.getNode(), tunnel.get(), Tunnel.addressOfAuthor(map).orElseThrow(), need));
    }
  }
}
