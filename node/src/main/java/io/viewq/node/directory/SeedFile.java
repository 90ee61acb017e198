package io.viewq.node.directory;

import io.viewq.cluster.topology.Topology;
import java.io.IOException;
import java.util.Optional;

/** Where a node keeps a map outside its data. A node has a {@link MapSeed}. */
public interface SeedFile {
  Optional<Topology> read();

  /** Replaces the map, atomically and durably. */
  void write(Topology map) throws IOException;
}
