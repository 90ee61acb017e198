package io.viewq.api.backend;

import org.jspecify.annotations.Nullable;

/** Without TLS, only its id tells a cluster from another that has taken over its addresses. */
public final class WrongCluster {
  private WrongCluster() {}

  /** Returns why a client that expects that id is refused, or null. The empty id fits any. */
  public static @Nullable String objectionTo(String expected, String actual) {
    return expected.isEmpty() || expected.equals(actual)
        ? null
        : "This node belongs to cluster %s, and the client expects another. Check its addresses."
            .formatted(actual);
  }
}
