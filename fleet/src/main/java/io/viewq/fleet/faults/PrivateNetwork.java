package io.viewq.fleet.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.fleet.FleetException;
import io.viewq.server.config.Address;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A network namespace that holds nothing but this run, so that its firewall is the run's to use.
 * Each node has a loopback address of its own. Clients connect from another, and reach every node.
 */
public final class PrivateNetwork {
  /** The command that runs the rest of its line in a new namespace. It needs no privileges. */
  public static final List<String> UNSHARE = List.of("unshare", "--map-root-user", "--net");

  /** The way from one node to another, by their hosts. */
  record Hop(String from, String to) {}

  private PrivateNetwork() {}

  /** Whether this machine has the tools, and allows a namespace with a firewall. */
  public static boolean canBeMade() throws InterruptedException {
    try {
      run(
          Stream.concat(
                  UNSHARE.stream(),
                  Stream.of("sh", "-c", "ip link set lo up && nft add table ip probe"))
              .toArray(String[]::new));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Takes over this process's network if it is a new namespace. There even the loopback interface
   * is down, which is never so on a host whose firewall matters to anyone.
   */
  public static Optional<PrivateNetwork> adopt() throws InterruptedException {
    try {
      if (!run("ip", "-oneline", "link", "show", "up").isBlank()) {
        return Optional.empty();
      }
      run("ip", "link", "set", "lo", "up");
      run(
          "nft",
          "add table ip viewq; add chain ip viewq cuts { type filter hook input priority 0; }");
      return Optional.of(new PrivateNetwork());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  List<Address> addresses(int nodes) {
    return IntStream.range(0, nodes).mapToObj(node -> new Address(host(node), 7400)).toList();
  }

  /** Drops all packets on these hops, and none on others. */
  void cut(Collection<Hop> hops) throws IOException, InterruptedException {
    StringBuilder rules = new StringBuilder("flush chain ip viewq cuts");
    for (Hop hop : hops) {
      rules.append(
          "; add rule ip viewq cuts ip saddr %s ip daddr %s drop".formatted(hop.from(), hop.to()));
    }
    run("nft", rules.toString());
  }

  private static String host(int node) {
    return "127.0.0." + (11 + node);
  }

  private static String run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new FleetException(command[0] + " failed: " + output.strip());
    }
    return output;
  }
}
