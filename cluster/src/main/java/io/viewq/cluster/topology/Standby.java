package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where copies of a site's groups are kept. See {@link Standbys}.
 *
 * @param host another site, or the site itself while it serves elsewhere
 * @param mbit caps what the host pulls from the site, in megabits a second
 * @param nodes those of the host that each keep a copy of every group
 * @param former those that have been taken off, or have had replicas before a switch. They keep
 *     what they have while any is awaited, or while it is switching
 * @param awaited those of {@code nodes} that have yet to show that they have all of that
 * @param switching whether the groups are still moving from the host to the former keepers
 */
public record Standby(
    String host,
    int mbit,
    List<NodeId> nodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeId> former,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeId> awaited,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean switching) {
  /** Maps of a lower level cannot hold one. */
  public static final int LEVEL = 3;

  public static final int MAX_MBIT = 10_000;

  public Standby {
    nodes = List.copyOf(nodes);
    former = List.copyOf(former);
    awaited = List.copyOf(awaited);
  }

  /** Makes one that is not switching. */
  public Standby(
      String host, int mbit, List<NodeId> nodes, List<NodeId> former, List<NodeId> awaited) {
    this(host, mbit, nodes, former, awaited, /* switching= */ false);
  }

  /** Takes the nodes of both places that have copies or replicas as the switch begins. */
  Standby switchingFrom(List<NodeId> holders) {
    return new Standby(
        host, mbit, nodes, Placement.without(holders, nodes), List.of(), /* switching= */ true);
  }

  /** Returns it at rest, with former keepers that stay until all the present ones are filled. */
  Standby succeeding(List<NodeId> holders) {
    return new Standby(host, mbit, nodes, holders, holders.isEmpty() ? List.of() : nodes);
  }

  /** Returns all nodes that keep copies just now, in the order in which they offer to pull. */
  public List<NodeId> keepers() {
    return Stream.concat(nodes.stream(), former.stream()).toList();
  }

  public long bytesPerSecond() {
    return mbit * 125_000L;
  }
}
