package io.viewq.cli.cluster;

import io.viewq.fleet.cluster.DirectoryClient;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code viewq revoke}. */
@Command(
    name = "revoke",
    description = "Has every node refuse tokens, on open connections too. It cannot be undone.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RevokeCommand extends DirectoryCommand {
  @Parameters(
      paramLabel = "ID",
      arity = "1..*",
      description = "What 'viewq token' printed with the token.")
  private List<String> ids;

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    Topology map = commit(directory, Proposal.of(new Change.Revoke(ids))).map();
    out()
        .printf(
            "Revoked %s, as of version %d of the map.%n", String.join(", ", ids), map.version());
  }
}
