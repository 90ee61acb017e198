package io.viewq.api.binary;

import io.viewq.api.backend.Backend;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connections that want word when this node doubts another. A client whose claim waits
 * at a node that falls silent would otherwise learn of it only by its next ping. It runs on the
 * loop's thread.
 */
public final class Watchers {
  /** For each connection. More are passed over, which costs their client only time. */
  static final int MAX_WATCHED = 16;

  private final Backend backend;
  private final Map<Integer, Set<NativeConnection>> ofNode = new HashMap<>();
  private final Map<NativeConnection, Set<Integer>> ofConnection = new HashMap<>();

  private Watchers(Backend backend) {
    this.backend = backend;
  }

  public static Watchers start(Backend backend, Executor loop) {
    Watchers watchers = new Watchers(backend);
    backend.onDoubt(node -> loop.execute(() -> watchers.tell(node)));
    return watchers;
  }

  void add(NativeConnection connection, int node) {
    if (backend.isDoubted(node)) {
      connection.tellOfDoubt(node);
      return;
    }
    Set<Integer> watched = ofConnection.computeIfAbsent(connection, _ -> new HashSet<>());
    if (watched.size() < MAX_WATCHED && watched.add(node)) {
      ofNode.computeIfAbsent(node, _ -> new HashSet<>()).add(connection);
    }
  }

  void forget(NativeConnection connection) {
    for (int node : ofConnection.getOrDefault(connection, Set.of())) {
      ofNode.computeIfPresent(node, (_, all) -> without(all, connection));
    }
    ofConnection.remove(connection);
  }

  private void tell(int node) {
    for (NativeConnection connection : ofNode.getOrDefault(node, Set.of())) {
      ofConnection.computeIfPresent(connection, (_, all) -> without(all, node));
      connection.tellOfDoubt(node);
    }
    ofNode.remove(node);
  }

  private static <T> @Nullable Set<T> without(Set<T> all, T one) {
    all.remove(one);
    return all.isEmpty() ? null : all;
  }
}
