package io.viewq.cluster.config;

import io.viewq.group.NodeId;
import io.viewq.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What {@code viewq init} writes: a directory for each node, and a file for clients. */
public final class ClusterDirectory {
  public static final String CLIENT_FILE = "client.toml";
  public static final int CLIENT_FILE_VERSION = 1;
  public static final String AUTHORITY_FILE = "ca.pem";
  public static final String ADMIN_TOKEN_FILE = "admin.token";

  private static final String SECURE_CLIENT_SETTINGS =
      """

      # Whom to trust for the nodes' certificates, and the token to present. Relative to this file.
      ca = "%s"
      token_file = "%s"
      """
          .formatted(AUTHORITY_FILE, ADMIN_TOKEN_FILE);

  private ClusterDirectory() {}

  /**
   * Writes a new cluster's settings, but no keys, and returns the nodes' directories.
   *
   * @throws ConfigException if the directory holds anything already
   */
  public static List<Path> create(Path directory, ClusterConfig cluster) throws IOException {
    if (Files.exists(directory) && !isEmptyDirectory(directory)) {
      throw new ConfigException(
          directory + " exists and is not an empty directory; choose another, or remove it");
    }
    List<Path> homes = new ArrayList<>();
    for (int number = 1; number <= cluster.nodes().size(); number++) {
      homes.add(add(directory, new NodeConfig(new NodeId(number), cluster)));
    }
    DraftFile.write(
        directory.resolve(CLIENT_FILE),
        "version = %s\n".formatted(CLIENT_FILE_VERSION)
            + "# Any other cluster at these addresses refuses a client that names this id.\n"
            + "cluster_id = \"%s\"\n".formatted(cluster.name())
            + "# The nodes' HTTP addresses.\n"
            + ListedNodes.setting(cluster.nodes())
            + (cluster.isSecure() ? SECURE_CLIENT_SETTINGS : ""));
    return homes;
  }

  /** Writes one node's settings, but no keys, and returns its directory. */
  public static Path add(Path directory, NodeConfig node) throws IOException {
    Path home = createHome(directory, node.self());
    NodeFile.write(home, node);
    return home;
  }

  /** A node's directory is private, since by default it also holds the tasks, unencrypted. */
  public static Path createHome(Path directory, NodeId node) throws IOException {
    return DurableFiles.createDirectories(
        directory.resolve(node.toString()),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Returns the nodes that have a directory in the cluster's, in ascending order. */
  public static List<NodeId> nodesIn(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(name -> name.matches("n[1-9][0-9]{0,8}"))
          .map(name -> new NodeId(Integer.parseInt(name.substring(1))))
          .sorted()
          .toList();
    }
  }

  /**
   * Lists other nodes in the file for clients. Returns false if someone has rewritten that list.
   */
  public static boolean listNodes(Path directory, List<Address> nodes) throws IOException {
    Path file = directory.resolve(CLIENT_FILE);
    String text = Files.readString(file);
    Optional<String> updated = ListedNodes.replace(text, nodes, directory);
    if (updated.isPresent() && !updated.get().equals(text)) {
      DraftFile.write(file, updated.get());
    }
    return updated.isPresent();
  }

  private static boolean isEmptyDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.findAny().isEmpty();
    }
  }
}
