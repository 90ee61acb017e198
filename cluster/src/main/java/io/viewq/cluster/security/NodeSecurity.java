package io.viewq.cluster.security;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** What a node of a secure cluster proves itself with, and checks others against. */
public record NodeSecurity(Renewal renewal, TokenVerifier tokens) {
  static final String CHAIN_FILE = "node.pem";
  static final String KEY_FILE = "node.key";
  public static final String TOKEN_KEY_FILE = "token.pub";

  /**
   * Reads the files in the node's directory, or returns null if its cluster is not secure.
   *
   * @throws ConfigException if one is missing or unfit
   */
  public static @Nullable NodeSecurity read(Path home, Path state, NodeConfig config) {
    if (!config.cluster().isSecure()) {
      return null;
    }
    Path tokenKey = home.resolve(TOKEN_KEY_FILE);
    try {
      TokenVerifier tokens =
          new TokenVerifier(
              Pem.readPublicKey(tokenKey, TokenFormat.KEY_ALGORITHM), InstantSource.system());
      return new NodeSecurity(new Renewal(home, state, config, NodeSecurity::pause), tokens);
    } catch (IOException e) {
      throw new ConfigException("cannot read the keys in %s: %s".formatted(home, e), e);
    }
  }

  /** Returns the fingerprint of the key by which the node in that directory checks tokens. */
  public static int tokenKeyIn(Path home) throws IOException {
    return TokenFormat.fingerprintOf(
        Pem.readPublicKey(home.resolve(TOKEN_KEY_FILE), TokenFormat.KEY_ALGORITHM));
  }

  /** For a directory in which the node no longer keeps them, and so would never erase them. */
  public static void eraseTicketKeysIn(Path home) {
    try {
      DurableFiles.deleteIfExists(home.resolve(TicketSecrets.FILE));
    } catch (IOException _) {
      // A directory that is read-only must not stop the node.
    }
  }

  public Tls tls() {
    return renewal.tls();
  }

  private static void pause() {
    LockSupport.parkNanos(MILLISECONDS.toNanos(Renewal.PERIOD_MILLIS));
  }
}
