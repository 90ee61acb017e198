package io.viewq.cli.cluster;

import static io.viewq.admin.CommandException.usage;

import io.viewq.admin.ExitCode;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.security.SecureDirectory;
import io.viewq.cluster.topology.TopologyJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewq renew}. */
@Command(
    name = "renew",
    description = "Gives nodes new certificates and keys, which they take up without a restart.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RenewCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private CertificateOption certificates;

  @Parameters(
      index = "0",
      paramLabel = "DIR",
      description = "The directory from init, with its keys.")
  private Path directory;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "NODE",
      description = "A name such as n3.")
  private List<String> nodes;

  @Override
  public Integer call() throws IOException {
    Map<Path, Certificates.Issued> issued = new LinkedHashMap<>();
    for (String name : nodes) {
      Path home = directory.resolve(TopologyJson.node(name).toString());
      NodeConfig node = NodeFile.read(home);
      if (!node.cluster().isSecure()) {
        throw usage("this cluster has no certificates");
      }
      issued.put(home, issue(node, home));
    }
    PrintWriter out = spec.commandLine().getOut();
    if (prolongsAuthorityIn(directory)) {
      out.printf(
          "Prolonged the authority in %s. Renew every node, and give every client that file, before the old one ends.%n",
          directory.resolve(ClusterDirectory.AUTHORITY_FILE));
    }
    for (Map.Entry<Path, Certificates.Issued> each : issued.entrySet()) {
      Path home = each.getKey();
      String files = (prolongsAuthorityIn(home) ? "ca.pem, " : "") + "node.pem and node.key";
      SecureDirectory.renew(home, each.getValue());
      out.printf(
          "Wrote %s in %s. They are good until %s.%n", files, home, SecureDirectory.expiryIn(home));
    }
    out.println("Copy them into each node's directory on its host. It uses them within seconds.");
    if (!certificates.isGiven()) {
      out.println(
          "None outlasts the cluster's authority. This command prolongs that only in its last year; see \"Renewing\" in docs/operating/security.md.");
    }
    return ExitCode.OK.number();
  }

  private Certificates.Issued issue(NodeConfig node, Path home) throws IOException {
    try {
      return certificates.sourceForRenewal(directory, home).issue(node);
    } catch (ConfigException e) {
      if (!certificates.isGiven()) {
        throw e;
      }
      throw usage(
          e.getMessage()
              + ". Nothing was written. If the authority is new, first add it to every ca.pem: in "
              + directory
              + " and its nodes' directories, on the hosts, and at the clients.");
    }
  }

  private boolean prolongsAuthorityIn(Path holder) throws IOException {
    return !certificates.isGiven() && SecureDirectory.prolongAuthority(directory, holder);
  }
}
