package io.viewq.admin.local;

import io.viewq.admin.connect.DirectoryClient;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.security.SecureDirectory;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Adds nodes to a {@link LocalCluster} and takes them away, as an operator would. */
public final class Reshaper {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final LocalCluster cluster;
  private final Path directory;
  private Topology map;

  Reshaper(LocalCluster cluster, Path directory, Topology map) {
    this.cluster = cluster;
    this.directory = directory;
    this.map = map;
  }

  /** Returns the map as it was at the last change, or the last look at its moves. */
  public Topology map() {
    return map;
  }

  /** Has the directory make a change, and writes the new nodes' files. It starts none. */
  public void change(MapChange change) throws IOException, InterruptedException {
    try (DirectoryClient client = connect()) {
      MapPage page = client.propose(Proposal.of(change));
      map = page.map();
      for (Member member : page.staying()) {
        if (Files.notExists(directory.resolve(member.node().toString()))) {
          cluster.adopt(write(page.configAt(member.address(), client.founder())));
        }
      }
    }
  }

  /** Whether all the moves that {@link #change} has caused are over. */
  public boolean isSettled() throws IOException, InterruptedException {
    try (DirectoryClient client = connect()) {
      map = client.map(map.version()).map();
      return map.isSettled();
    }
  }

  /** Kills a node for good, and deletes its data. Its log is kept. */
  public void discard(LocalNode node) throws IOException {
    cluster.disown(node);
    if (node.isRunning()) {
      node.kill();
    }
    node.wipe();
    node.forgetWitness();
    Files.move(directory.resolve(node.name()), directory.resolve(node.name() + ".removed"));
  }

  private Path write(NodeConfig node) throws IOException {
    return node.cluster().isSecure()
        ? SecureDirectory.add(directory, node, Certificates.ofCluster(directory))
        : ClusterDirectory.add(directory, node);
  }

  private DirectoryClient connect() {
    List<Address> shuffled = new ArrayList<>(cluster.addresses());
    Collections.shuffle(shuffled);
    return new DirectoryClient(shuffled, cluster.credentials(), PATIENCE);
  }
}
