package io.viewq.cluster.topology;

import io.viewq.cluster.config.Address;
import io.viewq.group.NodeId;
import java.util.List;

/**
 * What one node knows, and a recovered directory does not.
 *
 * @param directoryEra the latest of which it has heard
 * @param fenced whether it answers no client for that reason
 * @param histories with the one by which a fenced node goes first
 * @param strangers the addresses of the nodes that have lately called it from another history
 * @param stalled its groups that the directory lacks, and that have no majority. It may not have
 *     applied their last tasks
 */
public record ForgottenPage(
    NodeId node,
    long directoryEra,
    boolean fenced,
    List<History> histories,
    List<Address> strangers,
    List<Integer> stalled) {
  /**
   * A map that the directory has forgotten, as it compares with the directory's.
   *
   * @param grants see {@link UnknownGrants#describe}
   * @param obstacle see {@link Adoption#obstacle}; empty if there is none
   * @param secondOwners see {@link Adoption#secondOwners}
   */
  public record History(
      List<String> grants, String obstacle, List<Integer> secondOwners, Topology map) {
    public static History of(Topology present, Topology older) {
      Adoption adoption = new Adoption(present, older);
      return new History(
          adoption.unknown().describe(),
          adoption.obstacle().orElse(""),
          adoption.secondOwners(),
          older);
    }
  }
}
