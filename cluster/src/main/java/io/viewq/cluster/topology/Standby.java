package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where another site, the <em>host</em>, keeps copies of a site's groups. See {@link Standbys}.
 *
 * @param mbit caps what the host pulls from the site, in megabits a second
 * @param nodes those of the host that each keep a copy of every group
 * @param former those that have been taken off, and keep their copies while any is awaited
 * @param awaited those of {@code nodes} that have taken such a place, and have yet to be filled
 */
public record Standby(
    String host,
    int mbit,
    List<NodeId> nodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeId> former,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeId> awaited) {
  /** Maps of a lower level cannot hold one. */
  public static final int LEVEL = 3;

  public static final int MAX_MBIT = 10_000;

  public Standby {
    nodes = List.copyOf(nodes);
    former = List.copyOf(former);
    awaited = List.copyOf(awaited);
  }

  /** Returns all nodes that keep copies just now, in the order in which they offer to pull. */
  public List<NodeId> keepers() {
    return Stream.concat(nodes.stream(), former.stream()).toList();
  }

  public long bytesPerSecond() {
    return mbit * 125_000L;
  }
}
