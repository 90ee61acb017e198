package io.viewq.server.topology;

import io.viewq.group.NodeId;
import java.util.List;

/**
 * Some nodes in one place, and the groups that live only on them.
 *
 * @param groups how many it has, with consecutive numbers from {@code firstGroup}
 * @param ring those of its nodes that take replicas, in the order that {@link Ring} explains
 */
public record Site(String name, int firstGroup, int groups, List<NodeId> ring) {
  public Site {
    ring = List.copyOf(ring);
  }

  Site withRing(List<NodeId> newRing) {
    return new Site(name, firstGroup, groups, newRing);
  }
}
