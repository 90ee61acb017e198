package io.viewq.cli;

import static io.viewq.admin.CommandException.usage;
import static io.viewq.cluster.config.ClusterConfig.DEFAULT_SITE_GROUPS;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.FileErrors;
import io.viewq.cli.backup.RestoreCommand;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.Durations;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.NewAddresses;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.security.SecureDirectory;
import io.viewq.cluster.topology.Topology;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewq init}. */
@Command(name = "init", description = "Writes the configuration of a new cluster.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class InitCommand implements Runnable {
  /** One thread ticks all of a node's replicas, and with 4,096 it has no time for requests. */
  private static final int MAX_REPLICAS_PER_NODE = 1_024;

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "DIR",
      description = "Gets n1, n2, ..., each all that one node needs, and client.toml.")
  private Path directory;

  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "A node serves HTTP on PORT, the native protocol on PORT+1, peers on PORT+2.")
  private List<String> nodes;

  @Option(
      names = "--racks",
      split = ",",
      paramLabel = "RACK",
      description = "The rack of each node. A group's replicas are kept in different racks.")
  private List<String> racks = List.of();

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "SITE",
      description =
          "The site of each node. The zones SITE and SITE-... live only on that site's nodes, and serve while it is cut off.")
  private List<String> sites = List.of();

  @Option(
      names = "--site-groups",
      paramLabel = "N",
      description = "How many groups each site has (default: " + DEFAULT_SITE_GROUPS + ").")
  private Optional<Integer> siteGroups;

  @Option(
      names = "--groups",
      defaultValue = "64",
      paramLabel = "N",
      description =
          "How many groups the zones of no site are spread over (default: ${DEFAULT-VALUE}).")
  private int groups;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "Copies of each group: 1, 3 or 5 (default: the most that the nodes, or those of the smallest site, can hold; two nodes need it spelled out).")
  private List<Integer> replicas = List.of();

  @Option(
      names = "--retry-window",
      defaultValue = ClusterConfig.DEFAULT_RETRY_WINDOW,
      paramLabel = "DURATION",
      description = "How long a retry gets the original result (default: ${DEFAULT-VALUE}).")
  private List<String> retryWindow;

  @Option(
      names = "--keep-finished",
      defaultValue = "24h",
      paramLabel = "DURATION",
      description = "How long a finished task is remembered (default: ${DEFAULT-VALUE}).")
  private String keepFinished;

  @Option(
      names = "--keep-events",
      defaultValue = ClusterConfig.DEFAULT_KEEP_EVENTS,
      paramLabel = "DURATION",
      description = "How long the tasks' events can be read (default: ${DEFAULT-VALUE}).")
  private List<String> keepEvents;

  @Option(
      names = "--for-restore",
      description = "The cluster begins from a backup: each group waits for 'viewq restore'.")
  private boolean forRestore;

  @Option(
      names = "--groups-of",
      paramLabel = "BACKUP",
      description =
          "With --for-restore: have the groups that added sites, zone moves and splits had made in that backup.")
  private Optional<Path> groupsOf;

  @Option(
      names = "--insecure",
      description = "Allow hosts other than loopback, with no TLS and no tokens.")
  private boolean insecure;

  @Option(
      names = "--secure",
      description =
          "Use TLS and tokens even if all hosts are loopback. Any others get them anyway.")
  private boolean secure;

  @Option(
      names = "--certificates",
      paramLabel = "DIR",
      description = "Use ca.pem, n1.pem, n1.key, n2.pem, ... from DIR, and create no authority.")
  private Optional<Path> certificates;

  @Override
  public void run() {
    try {
      ClusterConfig cluster = cluster();
      report(cluster, write(cluster));
    } catch (ConfigException e) {
      throw usage(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new CommandException(
          ExitCode.FAILED, "cannot write " + directory + ": " + FileErrors.describe(e));
    }
  }

  private List<Path> write(ClusterConfig cluster) throws IOException {
    if (!cluster.isSecure()) {
      return ClusterDirectory.create(directory, cluster);
    }
    return SecureDirectory.create(
        directory,
        cluster,
        certificates.isPresent()
            ? Certificates.in(certificates.get())
            : Certificates.generated(cluster));
  }

  private Protection protectionOf(List<Address> addresses) {
    boolean asked = secure || certificates.isPresent();
    if (asked && insecure) {
      throw new ConfigException("--insecure cannot go with --secure or --certificates");
    }
    if (insecure) {
      return Protection.INSECURE;
    }
    return !asked && addresses.stream().allMatch(Address::isLoopback)
        ? Protection.LOOPBACK
        : Protection.SECURE;
  }

  private ClusterConfig cluster() {
    List<Address> addresses = nodes.stream().map(Address::parse).toList();
    Protection protection = protectionOf(addresses);
    NewAddresses.check(addresses, List.of(), protection);
    FirstSites first = new FirstSites(sites);
    if (groupsOf.isPresent() && !forRestore) {
      throw new ConfigException("--groups-of needs --for-restore");
    }
    PastGroups past = groupsOf.map(RestoreCommand::groupsOf).orElse(PastGroups.NONE);
    boolean hasSiteGroups = !first.isEmpty() || !past.removedSites().isEmpty();
    if (siteGroups.isPresent() && !hasSiteGroups) {
      throw new ConfigException("--site-groups needs --sites, with the site of each node");
    }
    ClusterConfig cluster =
        new ClusterConfig(
            new SecureRandom().nextLong(),
            addresses,
            groups,
            hasSiteGroups ? siteGroups.orElse(DEFAULT_SITE_GROUPS) : 0,
            // A script may give its own beside the one that a backup prints.
            replicas.stream().max(Integer::compare).orElseGet(() -> defaultReplicas(first)),
            // A script may add its own to those that a backup prints, so the last counts.
            Durations.parse(retryWindow.getLast()),
            Durations.parse(keepFinished),
            Durations.parse(keepEvents.getLast()),
            protection,
            new Origin.Founding(
                racks,
                first,
                forRestore,
                Instant.now().getEpochSecond(),
                /* mayHaveServed= */ false,
                past,
                Program.CURRENT.highestLevel()));
    if (replicas.isEmpty() && addresses.size() == 2) {
      throw new ConfigException(
          "two nodes would keep only one copy of each task, since a majority of two copies could"
              + " not outlive either. Give three nodes, or accept one copy with --replicas 1");
    }
    // A restore has no choice of how many groups there are.
    if (!forRestore) {
      requireEnoughNodes(cluster);
    }
    return cluster;
  }

  /** A site of one or two nodes is more often a misspelling than a wish for only one copy. */
  private int defaultReplicas(FirstSites first) {
    return ClusterConfig.defaultReplicas(
        smallest(first).map(size -> Math.max(3, size.intValue())).orElse(nodes.size()));
  }

  private static Optional<Long> smallest(FirstSites sites) {
    return sites.sizes().values().stream().min(Long::compare);
  }

  private static void requireEnoughNodes(ClusterConfig cluster) {
    int replicas = cluster.groups() * cluster.replicas();
    int nodes = cluster.nodes().size();
    long own =
        Math.ceilDiv(
            (long) cluster.siteGroups() * cluster.replicas(),
            smallest(cluster.firstSites()).orElse(1L));
    if (own > 0 && own + Math.ceilDiv(replicas, nodes) > MAX_REPLICAS_PER_NODE) {
      throw new ConfigException(
          "a node would have %s replicas, and can keep up with %s at most; give fewer --groups or --site-groups, or more nodes"
              .formatted(own + Math.ceilDiv(replicas, nodes), MAX_REPLICAS_PER_NODE));
    }
    if (replicas > nodes * MAX_REPLICAS_PER_NODE) {
      throw new ConfigException(
          "a node would have %s replicas, and can keep up with %s at most; give at most %s groups, or more nodes"
              .formatted(
                  Math.ceilDiv(replicas, nodes),
                  MAX_REPLICAS_PER_NODE,
                  nodes * MAX_REPLICAS_PER_NODE / cluster.replicas()));
    }
  }

  private static String copiesOf(ClusterConfig cluster) {
    String copies =
        switch (cluster.replicas()) {
          case 1 -> "Each task has only one copy, and is lost with its node's disk.";
          case 3 -> "Each task has 3 copies, so any one node may fail, but not two.";
          default -> "Each task has 5 copies, so any two nodes may fail.";
        };
    return copies + " Nodes that are added later add no copies.";
  }

  /** Whoever makes a cluster on loopback knows that it is on one machine. */
  private static boolean sharesAHostWithinAGroup(ClusterConfig cluster) {
    return !cluster.nodes().getFirst().isLoopback()
        && Topology.of(cluster).groups().stream()
            .map(group -> group.target().stream().map(cluster::addressOf).map(Address::machine))
            .anyMatch(hosts -> hosts.distinct().count() < cluster.replicas());
  }

  private static void reportSites(ClusterConfig cluster, PrintWriter out) {
    Set<String> names = cluster.firstSites().sizes().keySet();
    out.printf(
        "Its sites are %1$s. Zones such as %2$s and %2$s-freezer live only on their site's nodes, and stop with those.%n",
        String.join(", ", names), names.iterator().next());
    if (!Topology.of(cluster).outlivesASite(cluster.replicas())) {
      out.println(
          "With so few sites or copies, the loss of one site can also stop the directory and the zones of no site.");
    }
  }

  private void report(ClusterConfig cluster, List<Path> homes) {
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "Created cluster %s: %d nodes, %s.%n",
        cluster.name(), homes.size(), cluster.replicatedSettings());
    out.println(copiesOf(cluster));
    if (sharesAHostWithinAGroup(cluster)) {
      out.println(
          "Some copies share a host, and fail together. To part them, give each host's nodes a"
              + " rack of their own with --racks.");
    }
    if (!racks.isEmpty() && !Topology.of(cluster).outlivesARack(cluster.replicas())) {
      out.println("These racks are too few: the failure of one can stop groups.");
    }
    if (!sites.isEmpty()) {
      reportSites(cluster, out);
    }
    if (forRestore) {
      out.println("Before a node first starts, fill it: viewq restore BACKUP NODE_DIR");
    }
    out.println("It serves once every node has been started, each on its own host:");
    for (int i = 0; i < homes.size(); i++) {
      out.printf("  viewq node %s    # %s%n", homes.get(i), cluster.nodes().get(i));
    }
    out.printf(
        "If they first start over a day after %s, then run: viewq cluster found --cluster %s%n",
        forRestore ? "the restore" : "this command", directory);
    if (cluster.isSecure()) {
      out.printf(
          """
          It uses TLS and tokens. Give each host its own directory only, and keep the rest safe:
          whoever has %1$s/keys can make tokens. Clients need %1$s/ca.pem and a token:
            viewq status --cluster %1$s    # uses admin.token
            viewq token %1$s --role device --name robot-1%2$s
          """,
          directory,
          cluster.firstSites().sizes().keySet().stream()
              .findFirst()
              .map(site -> " --site " + site)
              .orElse(""));
    }
  }
}
