package io.viewq.cluster.security;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;

/** Where a cluster's certificates come from. All are PEM text. */
public interface Certificates {
  /** A node's certificate, followed by any intermediate ones, and its private key. */
  record Issued(String chain, String key) {
    @Override
    public String toString() {
      return chain;
    }
  }

  /** Returns the certificates of the authorities that nodes and clients are to trust. */
  String authority() throws IOException;

  /** Returns the authority's private key, if it is the cluster's own. */
  Optional<String> authorityKey() throws IOException;

  Issued issue(NodeConfig node) throws IOException;

  /** Returns a new authority, for this cluster alone. */
  static Certificates generated(ClusterConfig cluster) throws IOException {
    return new OwnAuthority(cluster);
  }

  /** Returns the authority that {@code viewq init} made for the cluster in that directory. */
  static Certificates ofCluster(Path directory) throws IOException {
    Path key = directory.resolve(SecureDirectory.AUTHORITY_KEY_FILE);
    if (Files.notExists(key)) {
      throw new ConfigException(
          key + " is missing, so no certificate can be made; bring your own with --certificates");
    }
    return new OwnAuthority(directory.resolve(ClusterDirectory.AUTHORITY_FILE), key);
  }

  /** The same, if the {@code ca.pem} in a node's directory has it too. */
  static Certificates ofClusterTrustedIn(Path directory, Path home) throws IOException {
    Certificates authority = ofCluster(directory);
    var _ =
        new OwnAuthority(
            home.resolve(ClusterDirectory.AUTHORITY_FILE),
            directory.resolve(SecureDirectory.AUTHORITY_KEY_FILE));
    return authority;
  }

  /** Returns the operator's own: {@code ca.pem}, {@code n1.pem}, {@code n1.key} and so on. */
  static Certificates in(Path directory) {
    return in(directory, directory);
  }

  /** Returns the operator's own, under the {@code ca.pem} that is in another directory. */
  static Certificates in(Path directory, Path authorityHolder) {
    Path authority = authorityHolder.resolve(ClusterDirectory.AUTHORITY_FILE);
    return new Certificates() {
      @Override
      public String authority() throws IOException {
        return Pem.certificatesIn(authority);
      }

      @Override
      public Optional<String> authorityKey() {
        return Optional.empty();
      }

      @Override
      public Issued issue(NodeConfig node) throws IOException {
        Path chain = directory.resolve(node.self() + ".pem");
        Path key = directory.resolve(node.self() + ".key");
        Tls.load(node, authority, chain, key, InstantSource.system()).close();
        return new Issued(Pem.certificatesIn(chain), Pem.keyIn(key));
      }
    };
  }
}
