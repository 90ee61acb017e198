package io.viewq.server.security;

import io.viewq.server.config.ClusterDirectory;
import io.viewq.server.config.ConfigException;
import io.viewq.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/** What a node of a secure cluster proves itself with, and checks others against. */
public record NodeSecurity(Tls tls, TokenVerifier tokens) {
  static final String CHAIN_FILE = "node.pem";
  static final String KEY_FILE = "node.key";
  static final String TOKEN_KEY_FILE = "token.pub";

  /**
   * Reads the files in the node's directory, or returns null if its cluster is not secure.
   *
   * @throws ConfigException if one is missing or unfit
   */
  public static @Nullable NodeSecurity read(Path home, NodeConfig config) {
    if (!config.cluster().isSecure()) {
      return null;
    }
    Path tokenKey = home.resolve(TOKEN_KEY_FILE);
    try {
      TokenVerifier tokens =
          new TokenVerifier(
              Pem.readPublicKey(tokenKey, TokenFormat.KEY_ALGORITHM), InstantSource.system());
      Path authority = home.resolve(ClusterDirectory.AUTHORITY_FILE);
      return new NodeSecurity(
          Tls.load(config, authority, home.resolve(CHAIN_FILE), home.resolve(KEY_FILE)), tokens);
    } catch (IOException e) {
      throw new ConfigException("cannot read %s: %s".formatted(tokenKey, e), e);
    }
  }
}
