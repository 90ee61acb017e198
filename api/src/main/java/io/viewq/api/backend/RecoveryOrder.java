package io.viewq.api.backend;

import io.viewq.group.NodeId;
import io.viewq.group.flush.Consent;
import io.viewq.group.log.Mark;
import java.util.Map;
import java.util.Optional;

/**
 * An operator's word for the groups that wait at a node.
 *
 * @param leastEnds the groups that it is for, each with the end of the log that the operator was
 *     shown. If it is absent, the word is for all groups and the directory
 * @param mayStartEmpty see {@link Consent#mayStartEmpty}
 * @param backupHolders by group, the node outside it that has set aside the copy to go on from
 * @param token the operator's, as in a {@link io.viewq.cluster.topology.Proposal}
 */
public record RecoveryOrder(
    Optional<Map<Integer, Mark>> leastEnds,
    boolean mayStartEmpty,
    Map<Integer, NodeId> backupHolders,
    String token) {
  public RecoveryOrder(
      Optional<Map<Integer, Mark>> leastEnds,
      boolean mayStartEmpty,
      Map<Integer, NodeId> backupHolders) {
    this(leastEnds, mayStartEmpty, backupHolders, "");
  }

  public RecoveryOrder(Optional<Map<Integer, Mark>> leastEnds, boolean mayStartEmpty) {
    this(leastEnds, mayStartEmpty, Map.of());
  }

  public RecoveryOrder by(String operatorsToken) {
    return new RecoveryOrder(leastEnds, mayStartEmpty, backupHolders, operatorsToken);
  }

  /** Returns the part of it that concerns that group. */
  public RecoveryOrder onlyFor(int group) {
    Map<Integer, Mark> ends =
        consentFor(group).map(it -> Map.of(group, it.leastEnd())).orElse(Map.of());
    return new RecoveryOrder(Optional.of(ends), mayStartEmpty);
  }

  public Optional<Consent> consentFor(int group) {
    return leastEnds
        .map(ends -> Optional.ofNullable(ends.get(group)))
        .orElse(Optional.of(Mark.ORIGIN))
        .map(leastEnd -> new Consent(leastEnd, mayStartEmpty));
  }
}
