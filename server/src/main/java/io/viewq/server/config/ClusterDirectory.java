package io.viewq.server.config;

import io.viewq.group.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What {@code viewq init} writes: a directory for each node, and a file for clients. */
public final class ClusterDirectory {
  public static final String CLIENT_FILE = "client.toml";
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
      NodeId node = new NodeId(number);
      Path home = Files.createDirectories(directory.resolve(node.toString()));
      NodeFile.write(home, new NodeConfig(node, cluster));
      homes.add(home);
    }
    Files.writeString(
        directory.resolve(CLIENT_FILE),
        "# The nodes' HTTP addresses.\n"
            + NodeFile.nodesSetting(cluster)
            + (cluster.isSecure() ? SECURE_CLIENT_SETTINGS : ""));
    return homes;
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
