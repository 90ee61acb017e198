package io.viewq.node.directory;

import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.storage.WholeFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The file of the maps that a node knows and does not go by: the one that has fenced it, and those
 * with grants that the directory has forgotten. It exists only after a recovery of the directory.
 */
final class OtherMaps {
  private record Contents(List<Topology> maps) {}

  private final WholeFile file;
  private List<Topology> saved;

  /** A node that cannot read it does not start, since it may be fenced. */
  OtherMaps(WholeFile file) throws IOException {
    this.file = file;
    Optional<byte[]> packed = file.read();
    try {
      saved =
          packed.isEmpty() ? List.of() : TopologyJson.unpack(packed.get(), Contents.class).maps();
    } catch (IOException e) {
      throw new IOException(
          "cannot read %s (%s), which says whether this node is fenced. Delete it only while the node can reach the directory"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  List<Topology> saved() {
    return saved;
  }

  /** Replaces them, durably and blocking, unless they are the same. */
  void save(List<Topology> maps) throws IOException {
    if (!maps.equals(saved)) {
      file.write(TopologyJson.pack(new Contents(maps)));
      saved = List.copyOf(maps);
    }
  }
}
