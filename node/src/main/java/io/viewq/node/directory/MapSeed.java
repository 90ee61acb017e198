package io.viewq.node.directory;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;

/**
 * A map that is kept beside {@code node.toml} once the cluster has been changed. It tells a node
 * that has lost its data where to find the cluster, that this is not new, and which tokens are
 * revoked. It may be a copy of any age, so it never lets a group begin.
 */
public final class MapSeed implements SeedFile {
  public static final String NAME = "cluster.map";

  private record Contents(String cluster, Topology map) {}

  private final Path home;
  private final String cluster;

  /** {@code home} is a node's directory, and {@code cluster} the name of its cluster. */
  public MapSeed(Path home, String cluster) {
    this.home = home;
    this.cluster = cluster;
  }

  /** Returns the node's directory. */
  public Path home() {
    return home;
  }

  /** Whether there is a seed that can be read, and it is of a later version. */
  public boolean isNewerThan(Topology map) {
    try {
      return read().filter(seed -> seed.version() > map.version()).isPresent();
    } catch (ConfigException _) {
      return false;
    }
  }

  /** Replaces the seed, atomically and durably. A node and an operator may do so at once. */
  @Override
  public void write(Topology map) throws IOException {
    String draft = NAME + "." + UUID.randomUUID();
    try (RealDisk disk = new RealDisk(home)) {
      try {
        disk.replace(NAME, draft, ByteBuffer.wrap(TopologyJson.pack(new Contents(cluster, map))));
      } finally {
        disk.delete(draft);
      }
    }
  }

  /**
   * Passes over a seed that an earlier cluster left in the same directory.
   *
   * @throws ConfigException if it cannot be read, since to go on without it is not safe
   */
  @Override
  public Optional<Topology> read() {
    byte[] packed = readPacked().orElse(null);
    if (packed == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(TopologyJson.unpack(packed, Contents.class))
          .filter(contents -> contents.cluster().equals(cluster))
          .map(Contents::map);
    } catch (IOException e) {
      throw new ConfigException(
          "cannot read %s (%s); copy it from another node's directory".formatted(this, e));
    }
  }

  /** Returns the map's level, also if it is one of a later release. */
  public OptionalInt level() {
    return readPacked().flatMap(TopologyJson::unpackAnyFormat).stream()
        .filter(contents -> contents.path("cluster").asString("").equals(cluster))
        .mapToInt(contents -> TopologyJson.levelOf(contents.path("map")))
        .findAny();
  }

  private Optional<byte[]> readPacked() {
    try {
      return Optional.of(Files.readAllBytes(home.resolve(NAME)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new ConfigException("cannot read %s (%s)".formatted(this, e), e);
    }
  }

  @Override
  public String toString() {
    return home.resolve(NAME).toString();
  }
}
