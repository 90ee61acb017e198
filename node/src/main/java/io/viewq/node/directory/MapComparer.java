package io.viewq.node.directory;

import static java.util.stream.Collectors.toSet;

import io.viewq.group.NodeId;
import io.viewq.loop.Scheduler;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Compares maps with nodes that do not come by themselves: those of the {@link RollCall}, and
 * absent children. One that has lost its copy may know only nodes that have since been removed.
 */
final class MapComparer {
  static final int PERIOD_MILLIS = 5_000;

  private static final int STAY_MILLIS = 2_000;

  private final Scheduler loop;
  private final DirectoryLinks links;
  private final Function<DirectoryLinks.Link, MapTreeLink> open;
  private final Set<NodeId> dialling = new HashSet<>();

  MapComparer(
      DirectoryLinks links, Scheduler loop, Function<DirectoryLinks.Link, MapTreeLink> open) {
    this.loop = loop;
    this.links = links;
    this.open = open;
  }

  void visitAbsent(List<NodeId> nodes, Collection<MapTreeLink> branches) {
    Set<NodeId> present = branches.stream().map(MapTreeLink::peer).collect(toSet());
    for (NodeId node : nodes) {
      if (!present.contains(node) && dialling.add(node)) {
        links.dial(node, new Visit(node));
      }
    }
  }

  private void stayWith(MapTreeLink branch) {
    loop.after(
        STAY_MILLIS,
        () -> {
          if (branch.isBringingMap()) {
            stayWith(branch);
          } else {
            branch.close();
          }
        });
  }

  private final class Visit implements DirectoryLinks.Outcome {
    private final NodeId node;

    Visit(NodeId node) {
      this.node = node;
    }

    @Override
    public void connected(DirectoryLinks.Link link) {
      dialling.remove(node);
      stayWith(open.apply(link));
    }

    @Override
    public void failed() {
      dialling.remove(node);
    }
  }
}
