package io.viewq.server;

import io.viewq.server.api.Administration;
import io.viewq.server.api.Backend;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.Origin;
import io.viewq.server.directory.Directory;
import io.viewq.server.directory.Founders;
import io.viewq.server.host.Host;
import io.viewq.server.topology.MapPage;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Verdict;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the client ports call to read or change the cluster's map. */
record NodeAdministration(ClusterConfig cluster, Directory directory, Host host)
    implements Administration {
  @Override
  public MapPage map() {
    return MapPage.of(cluster, directory.map());
  }

  @Override
  public Optional<Origin.Founder> founder() {
    return Founders.of(cluster);
  }

  @Override
  public CompletableFuture<Verdict> propose(Proposal proposal) {
    return directory.propose(proposal);
  }

  @Override
  public CompletableFuture<Optional<Backend.ReplicaState>> replica() {
    return host.directoryReplica();
  }

  @Override
  public void permitFounding() {
    directory.permitFounding();
  }
}
