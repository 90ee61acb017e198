package io.viewq.cli.cluster;

import static io.viewq.admin.CommandException.usage;

import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.map.Layout;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.security.SecureDirectory;
import io.viewq.cluster.security.TokenIssuer;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The changes that bring new nodes, for each of which they write a directory. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ArrivalCommands {
  private ArrivalCommands() {}

  static List<MapChange.Newcomer> newcomers(
      List<Address> addresses, List<String> racks, String site) {
    if (!racks.isEmpty() && racks.size() != addresses.size()) {
      throw usage("--racks needs one rack for each of the %d nodes".formatted(addresses.size()));
    }
    return IntStream.range(0, addresses.size())
        .mapToObj(
            i ->
                new MapChange.Newcomer(addresses.get(i), racks.isEmpty() ? "" : racks.get(i), site))
        .toList();
  }

  abstract static class ArrivalCommand extends ChangeCommand {
    @Mixin private CertificateOption certificates;

    private Optional<Origin.Founder> founder = Optional.empty();

    abstract List<Address> addresses();

    @Override
    void rehearse(DirectoryClient directory, MapPage plan)
        throws IOException, InterruptedException {
      Path files = files();
      founder = directory.founder();
      for (NodeConfig node : unwritten(plan)) {
        if (node.cluster().isSecure()) {
          TokenIssuer.of(files);
          certificates.sourceForNewNode(files).issue(node);
        }
      }
    }

    @Override
    void follow(DirectoryClient directory, MapPage made) throws IOException, InterruptedException {
      writeDirectories(directory.withLongestKeptEvents(made));
      output.print(Layout.of(made.map()), out -> printNextSteps(out, made));
    }

    void writeDirectories(MapPage made) throws IOException {
      for (NodeConfig node : unwritten(made)) {
        if (node.cluster().isSecure()) {
          SecureDirectory.add(files(), node, certificates.sourceForNewNode(files()));
        } else {
          ClusterDirectory.add(files(), node);
        }
      }
    }

    void printNextSteps(PrintWriter out, MapPage made) {
      out.printf(
          "%d replicas will move. Start each new node on its own host:%n", made.map().movesLeft());
      for (Address address : addresses()) {
        out.printf(
            "  viewq node %s    # %s%n", homeOf(made.configAt(address, Optional.empty())), address);
      }
      out.printf("Then 'viewq cluster wait --cluster %s' shows the progress.%n", files());
    }

    /** Running the command again finishes what was interrupted, and overwrites nothing. */
    private List<NodeConfig> unwritten(MapPage page) throws IOException {
      List<NodeConfig> nodes = new ArrayList<>();
      for (Address address : addresses()) {
        NodeConfig node = page.configAt(address, founder);
        Path file = homeOf(node).resolve(NodeFile.NAME);
        // On a full disk, an earlier release left the file empty.
        if (Files.notExists(file) || Files.size(file) == 0) {
          nodes.add(node);
        }
      }
      return nodes;
    }

    Path homeOf(NodeConfig node) {
      return files().resolve(node.self().toString());
    }

    Path files() {
      return cluster
          .directory()
          .orElseThrow(() -> usage("give --cluster DIR, which gets the new node's directory"));
    }
  }

  @Command(
      name = "add",
      description = "Adds nodes or a site, and writes a directory for each node.")
  static final class AddCommand extends ArrivalCommand {
    @Parameters(
        paramLabel = "HOST:PORT",
        arity = "1..*",
        split = ",",
        description = "The new nodes.")
    private List<String> nodes;

    @Option(
        names = "--racks",
        split = ",",
        paramLabel = "RACK",
        description = "The rack of each, if the cluster has racks.")
    private List<String> racks = List.of();

    @Option(
        names = "--site",
        paramLabel = "NAME",
        description = "The site of all of them. A new one gets groups of its own.")
    private String site = "";

    @Override
    List<Address> addresses() {
      return nodes.stream().map(Address::parse).toList();
    }

    @Override
    MapChange change() {
      return new MapChange.Add(newcomers(addresses(), racks, site));
    }

    @Override
    void describe(PrintWriter out, Topology plan) {
      if (plan.plannedSite(site).isPresent()) {
        out.printf(
            "%n%s would be a new site. Any of its zones that are in use would stay where they are.%n",
            site);
      }
    }

    @Override
    void follow(DirectoryClient directory, MapPage made) throws IOException, InterruptedException {
      if (made.map().plannedSites().stream().noneMatch(it -> it.name().equals(site))) {
        super.follow(directory, made);
        return;
      }
      NewSite added = NewSite.await(site, directory, made);
      updateFiles(added.page());
      added.requireNotCalledOff();
      writeDirectories(directory.withLongestKeptEvents(made));
      added.requireAllOwnersHeard();
      output.print(
          Layout.of(added.page().map()),
          out -> {
            added.print(out);
            printNextSteps(out, made);
          });
    }
  }

  @Command(
      name = "replace",
      description =
          "Gives a node's replicas to a new node, and removes the old one, dead or alive.")
  static final class ReplaceCommand extends ArrivalCommand {
    @Parameters(index = "0", paramLabel = "NODE", description = "The old node, such as n3.")
    private String node;

    @Parameters(
        index = "1",
        paramLabel = "HOST:PORT",
        description = "The new one, in the same rack and site. It may have a dead node's address.")
    private String address;

    @Override
    List<Address> addresses() {
      return List.of(Address.parse(address));
    }

    @Override
    MapChange change() {
      return new MapChange.Replace(TopologyJson.node(node), Address.parse(address));
    }
  }
}
