package io.viewq.client.engine;

import io.viewq.protocol.wire.ClusterMap;

/** The fields that the nodes' release takes. An earlier one refuses a request that has them. */
final class Abilities {
  static final Abilities NONE = new Abilities(ClusterMap.getDefaultInstance());

  /** {@code Write.after_applied}. */
  final boolean knowsAfterApplied;

  /** The fields of revision 1, such as {@code OpenSession.replaces}. */
  final boolean hasFirstRevision;

  Abilities(ClusterMap map) {
    knowsAfterApplied = map.getKnowsAfterApplied();
    hasFirstRevision = map.getRevision() >= 1;
  }
}
