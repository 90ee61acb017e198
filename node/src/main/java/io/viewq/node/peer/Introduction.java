package io.viewq.node.peer;

import io.viewq.cluster.config.Address;
import io.viewq.group.NodeId;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a node makes of the hello on a directory link. Unlike other links, those also join nodes of
 * two histories, since that is how the forgotten one hears of the other.
 *
 * @param name {@link #GUEST} if this node's map has removed it or given its name to another, or if
 *     its program is too old
 * @param directoryEra that of its map. Release 0.4.0 does not say, and a removed node is not
 *     believed
 * @param stranger its address, if it is of another history and this node's map does not list it
 */
public record Introduction(NodeId name, OptionalLong directoryEra, Optional<Address> stranger) {
  /** No map has this name, and a guest is only given the map, so that it stops. */
  public static final NodeId GUEST = new NodeId(0);
}
