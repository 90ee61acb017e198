package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.cluster.config.Address;
import io.viewq.group.NodeId;

/**
 * A node of the cluster.
 *
 * @param rack names what fails together; empty in a cluster without racks
 * @param site empty in a cluster without sites
 * @param unheard see {@link UnheardNodes}
 * @param emptied whether it has been told to give up groups of which it had the only copy
 */
public record Member(
    NodeId node,
    Address address,
    String rack,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) String site,
    State state,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unheard,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean emptied) {
  /** A node cannot see for itself that its groups serve elsewhere, so the operator must look. */
  public static final String ADVICE_IF_REMOVED =
      "Keep it stopped, and its directory and data until 'viewq status' shows that every group serves";

  /** What is to become of a node. */
  public enum State {
    /** It has been added, and gets replicas once it has started. */
    JOINING,
    ACTIVE,
    /** It gives up its replicas, but stays in the cluster. */
    DRAINING,
    /** It gives up its replicas, and is then forgotten. */
    LEAVING
  }

  /** Makes one that the directory has heard. */
  public Member(NodeId node, Address address, String rack, String site, State state) {
    this(node, address, rack, site, state, /* unheard= */ false, /* emptied= */ false);
  }

  /** Whether replicas are to be placed on it. */
  public boolean takesReplicas() {
    return state == State.JOINING || state == State.ACTIVE;
  }

  /** Whether both are one node. A recovered directory may have given its name to another. */
  public boolean isSameAs(Member other) {
    return node.equals(other.node) && address.equals(other.address) && site.equals(other.site);
  }

  Member in(State next) {
    return new Member(node, address, rack, site, next, unheard, emptied);
  }

  Member withUnheard(boolean isUnheard) {
    return new Member(node, address, rack, site, state, isUnheard, emptied);
  }

  Member asEmptied() {
    return new Member(node, address, rack, site, state, unheard, /* emptied= */ true);
  }
}
