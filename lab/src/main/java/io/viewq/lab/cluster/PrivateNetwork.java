package io.viewq.lab.cluster;

import static io.viewq.lab.cluster.Programs.run;
import static java.util.stream.Collectors.joining;

import io.viewq.cluster.config.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A network namespace that holds nothing but this run, so that its firewall is the run's to use.
 * Each node has a loopback address of its own. Clients connect from another, and reach every node.
 */
public final class PrivateNetwork {
  /** The command that runs the rest of its line in new namespaces. It needs no privileges. */
  public static final List<String> UNSHARE =
      List.of("unshare", "--map-root-user", "--net", "--mount");

  /** The host from which clients connect. */
  public static final String CLIENTS = "127.0.0.1";

  private static final String NODES = "127.0.1.0/24";
  private static final Pattern SENT_BYTES = Pattern.compile("Sent (\\d+)");

  /** The way from one node to another, by their hosts. */
  public record Hop(String from, String to) {}

  private final List<String> mendingScripts = new ArrayList<>();
  private boolean hasDelayLine;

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

  public List<Address> addresses(int nodes) {
    return IntStream.range(0, nodes).mapToObj(node -> new Address(host(node), 7400)).toList();
  }

  /** Drops all packets on these hops, and none on others. */
  public void cut(Collection<Hop> hops) throws IOException, InterruptedException {
    StringBuilder rules = new StringBuilder("flush chain ip viewq cuts");
    for (Hop hop : hops) {
      rules.append(
          "; add rule ip viewq cuts ip saddr %s ip daddr %s drop".formatted(hop.from(), hop.to()));
    }
    run("nft", rules.toString());
  }

  /** Drops that share of what the node sends and of what it is sent, by clients too. */
  public void losePacketsOf(Address node, int percent) throws IOException, InterruptedException {
    for (String end : List.of("saddr", "daddr")) {
      run(
          "nft",
          "add rule ip viewq cuts ip %s %s numgen random mod 100 < %d drop"
              .formatted(end, node.host(), percent));
    }
    mendingScripts.add("nft flush chain ip viewq cuts");
  }

  /** Lengthens the round trip between the node and everyone else, clients too. */
  public void moveAway(Address node, Duration roundTrip) throws IOException, InterruptedException {
    delay("from " + node.host(), roundTrip);
    delay("to " + node.host(), roundTrip);
  }

  /** Lengthens the round trip between any two nodes. */
  public void moveNodesApart(Duration roundTrip) throws IOException, InterruptedException {
    delay("from %s to %1$s".formatted(NODES), roundTrip);
  }

  /**
   * Puts an uplink between two sets of hosts, for the rest of the run. Do it before they connect,
   * since TCP goes by the shortest round trip that it has seen for minutes.
   */
  public void joinByUplink(List<Address> site, List<Address> others, Duration roundTrip)
      throws IOException, InterruptedException {
    for (Address near : site) {
      for (Address far : others) {
        delay("from %s to %s".formatted(near.host(), far.host()), roundTrip);
        delay("from %s to %s".formatted(far.host(), near.host()), roundTrip);
      }
    }
  }

  /** Has that carry so much each way in packets of Ethernet's size, and lose that share of them. */
  public void limitUplink(List<Address> site, int mbit, int lossPercent)
      throws IOException, InterruptedException {
    // Each way has a buffer of a tenth of a second.
    shell(
        """
      ip link set %1$s mtu 1500 gso_max_segs 1
      tc qdisc add dev %1$s root handle 1: htb default 2
      for way in 1 2; do
        tc class add dev %1$s parent 1: classid 1:$way htb rate %2$dmbit quantum 1500
        tc qdisc add dev %1$s parent 1:$way bfifo limit %3$d
      done
      for host in %4$s; do
        tc filter add dev %1$s parent 1: protocol ip u32 match ip src $host/32 flowid 1:1
      done
      nft add rule ip viewq cuts iifname %1$s numgen random mod 100 '<' %5$d drop
      """
            .formatted(
                DelayLine.INTERFACE,
                mbit,
                mbit * 12_500,
                site.stream().map(Address::host).collect(joining(" ")),
                lossPercent));
  }

  /** Counts what the site of {@link #joinByUplink} has sent across it. */
  public long uplinkBytes() throws IOException, InterruptedException {
    return sentBytes("tc -s class show dev %s classid 1:1".formatted(DelayLine.INTERFACE));
  }

  /** Gives what the node sends a queue of its own, which can then be limited. */
  public void countSentBy(Address node) throws IOException, InterruptedException {
    shell("tc qdisc add dev lo root handle 1: htb");
    mendingScripts.add("tc qdisc del dev lo root");
    limitCounted(Integer.MAX_VALUE);
    shell(
        "tc filter add dev lo parent 1: protocol ip u32 match ip src %s/32 flowid 1:1"
            .formatted(node.host()));
  }

  /** Gives all that each node sends to the others one queue, with that rate. */
  public void limitUplinks(List<Address> nodes, long bytesPerSecond)
      throws IOException, InterruptedException {
    shell("tc qdisc add dev lo root handle 1: htb");
    mendingScripts.add("tc qdisc del dev lo root");
    for (int i = 0; i < nodes.size(); i++) {
      limit(i + 1, bytesPerSecond);
      shell(
          "tc filter add dev lo parent 1: protocol ip u32 match ip src %s/32 match ip dst %s flowid 1:%d"
              .formatted(nodes.get(i).host(), NODES, i + 1));
    }
  }

  public long countedBytes() throws IOException, InterruptedException {
    return sentBytes("tc -s class show dev lo");
  }

  private static long sentBytes(String command) throws IOException, InterruptedException {
    String figures = shell(command);
    return Long.parseLong(SENT_BYTES.matcher(figures).results().findFirst().orElseThrow().group(1));
  }

  public void limitCounted(long bytesPerSecond) throws IOException, InterruptedException {
    limit(1, bytesPerSecond);
  }

  private static void limit(int queue, long bytesPerSecond)
      throws IOException, InterruptedException {
    shell(
        "tc class replace dev lo parent 1: classid 1:%d htb rate %dbps burst 64k cburst 64k quantum 65536"
            .formatted(queue, bytesPerSecond));
  }

  /** Ends all losses, delays and limits. */
  public void mend() throws IOException, InterruptedException {
    shell(String.join("\n", mendingScripts));
    mendingScripts.clear();
  }

  /** A run has one delay line, so its first round trip holds for all later ones. */
  private void delay(String packets, Duration roundTrip) throws IOException, InterruptedException {
    if (!hasDelayLine) {
      hasDelayLine = true;
      DelayLine.create(roundTrip.dividedBy(2));
      // Local addresses are looked up first of all, unless that rule is moved behind ours.
      shell(
          """
          for key in route_localnet accept_local; do echo 1 > /proc/sys/net/ipv4/conf/%1$s/$key; done
          ip link set %1$s mtu 65535 txqueuelen 20000 up
          ip route add 127.0.0.0/8 dev %1$s src 127.0.0.1 table 5
          ip rule add pref 100 lookup local
          ip rule del pref 0
          """
              .formatted(DelayLine.INTERFACE));
    }
    shell("ip rule add pref 10 iif lo %s lookup 5".formatted(packets));
    mendingScripts.add("ip rule del pref 10");
  }

  private static String shell(String script) throws IOException, InterruptedException {
    return run("sh", "-ec", script);
  }

  private static String host(int node) {
    return "127.0.1." + (1 + node);
  }
}
