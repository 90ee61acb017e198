package io.viewq.cluster.topology;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A site that a recovered directory forgot, and that has since been opened anew under its name. It
 * can never be learned back, so its groups must give up their zones.
 */
public final class ReplacedSite {
  /** Where one of its nodes can be asked for the tasks that it has set aside. */
  public record Node(NodeId node, Address address) {}

  private ReplacedSite() {}

  /** Returns the site to which the older map's site of that name gives up its zones. */
  static Optional<Site> heirOf(String name, Topology older, Topology map) {
    return older
        .site(name)
        .filter(_ -> older.level() > Program.FIRST_LEVEL)
        .flatMap(site -> map.site(name).filter(heir -> site.added() < heir.added()));
  }

  /** Returns the map with a note of the nodes of the older one's sites that it has replaced. */
  static Topology noting(Topology map, Topology older) {
    Topology next = map;
    for (Site heir : heirs(older, map)) {
      Stream<Node> found =
          older.membersOf(heir.name()).stream().map(it -> new Node(it.node(), it.address()));
      List<Node> all =
          Stream.concat(heir.replacedNodes().stream(), found)
              .distinct()
              .limit(ClusterConfig.MAX_NODES)
              .toList();
      if (!all.equals(heir.replacedNodes())) {
        next = next.with(heir.withReplacedNodes(all));
      }
    }
    return next;
  }

  /**
   * Returns the map that a node of such a site keeps, with the successor as a planned site. No map
   * of the directory has a site both planned and open.
   */
  public static Topology yielding(Topology kept, Topology newest) {
    Topology map = kept;
    for (Site heir : heirs(kept, newest)) {
      map =
          map.with(
              new PlannedSite(
                  heir.name(),
                  heir.added(),
                  /* calledOff= */ false,
                  List.of(),
                  heir.keptZones(),
                  heir.lastNumber(),
                  /* mayHaveServed= */ true));
    }
    return map;
  }

  private static List<Site> heirs(Topology older, Topology map) {
    return older.sites().stream().flatMap(it -> heirOf(it.name(), older, map).stream()).toList();
  }
}
