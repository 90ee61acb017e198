package io.viewq.node;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.security.NodeSecurity;
import io.viewq.cluster.topology.Topology;
import io.viewq.node.directory.FoundingRecord;
import io.viewq.node.directory.MapSeed;
import io.viewq.storage.disk.DurableFiles;
import io.viewq.storage.disk.RealDisk;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.OwnerFile;
import io.viewq.storage.identity.SyncMark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;

/**
 * Where a node has its files.
 *
 * @param home has its configuration and keys, which it only reads
 * @param state has the records by which it knows an empty or old data directory for what it is, and
 *     the keys of its TLS tickets
 */
public record NodePlaces(Path home, Path state, Path data) {
  private static final String DATA = "data";

  /**
   * Fills in what the operator has left out, and changes no file.
   *
   * @throws ConfigException if the records would be lost along with the data
   */
  public static NodePlaces of(Path home, Optional<Path> state, Optional<Path> data)
      throws IOException {
    // A node that is given a place for its records must not leave its data behind.
    Path parent = Files.exists(home.resolve(DATA)) ? home : state.orElse(home);
    NodePlaces places = new NodePlaces(home, state.orElse(home), data.orElse(parent.resolve(DATA)));
    if (state.isPresent() && resolved(places.state).startsWith(resolved(places.data))) {
      throw new ConfigException(
          "--state %s is within the data directory %s, but its records must outlast that. Name another place"
              .formatted(places.state, places.data));
    }
    return places;
  }

  /**
   * Makes the place for the records, and copies to it what the home knows better. That has the
   * records from before the node was given the place, and any map from its operator.
   *
   * @throws ConfigException if the place is another node's, or a record cannot be read or written
   */
  public void bringStateUpToDate(Owner owner) {
    if (state.equals(home)) {
      return;
    }
    try {
      DurableFiles.createDirectories(
          state,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      if (Files.isSameFile(state, home)) {
        return;
      }
      claimState(owner);
      NodeSecurity.eraseTicketKeysIn(home);
      String cluster = owner.clusterId();
      if (FoundingRecord.groupsIn(state, cluster).isEmpty()
          && !FoundingRecord.groupsIn(home, cluster).isEmpty()) {
        copy(FoundingRecord.NAME);
      }
      if (Files.notExists(state.resolve(SyncMark.FILE))
          && Files.exists(home.resolve(SyncMark.FILE))) {
        copy(SyncMark.FILE);
      }
      Optional<Long> given = versionIn(home, cluster);
      if (given.isPresent() && given.get() > versionIn(state, cluster).orElse(-1L)) {
        copy(MapSeed.NAME);
      }
    } catch (IOException e) {
      throw new ConfigException("cannot keep records in --state %s (%s)".formatted(state, e), e);
    }
  }

  /** Two nodes would overwrite each other's records, and neither would be protected by them. */
  private void claimState(Owner owner) throws IOException {
    if (Files.exists(state.resolve(NodeFile.NAME))) {
      throw new ConfigException(
          "--state %s has a %s, so it is another node's directory. Name another place"
              .formatted(state, NodeFile.NAME));
    }
    Optional<String> other = OwnerFile.claim(state, owner);
    if (other.isPresent()) {
      throw new ConfigException(
          "--state %s belongs to %s, not to %s. Name another place, or empty it if that node is gone for good"
              .formatted(state, other.get(), owner));
    }
  }

  private static Optional<Long> versionIn(Path directory, String cluster) {
    return new MapSeed(directory, cluster).read().map(Topology::version);
  }

  private void copy(String name) throws IOException {
    try (RealDisk disk = new RealDisk(state)) {
      disk.replace(name, name + ".new", ByteBuffer.wrap(Files.readAllBytes(home.resolve(name))));
    }
  }

  /** Follows the links in as much of the path as exists. */
  private static Path resolved(Path path) throws IOException {
    Path absolute = path.toAbsolutePath().normalize();
    Path existing = absolute;
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    return existing.toRealPath().resolve(existing.relativize(absolute));
  }
}
