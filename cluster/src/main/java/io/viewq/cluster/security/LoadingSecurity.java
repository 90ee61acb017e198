package io.viewq.cluster.security;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Runs {@link NodeSecurity#read} on a thread of its own. */
public final class LoadingSecurity implements AutoCloseable {
  private final CompletableFuture<Optional<NodeSecurity>> result;

  public LoadingSecurity(Path home, Path state, NodeConfig config) {
    result =
        CompletableFuture.supplyAsync(
            () -> Optional.ofNullable(NodeSecurity.read(home, state, config)),
            Thread.ofPlatform().daemon().name("load-keys")::start);
  }

  /**
   * Waits for the keys, and returns null if the cluster is not secure.
   *
   * @throws ConfigException if one is missing or unfit
   */
  public @Nullable NodeSecurity await() {
    try {
      return result.join().orElse(null);
    } catch (CompletionException e) {
      throw e.getCause() instanceof ConfigException unfit ? unfit : e;
    }
  }

  /** Frees what has been loaded, or will be. */
  @Override
  public void close() {
    var _ = result.thenAccept(loaded -> loaded.ifPresent(security -> security.tls().close()));
  }
}
