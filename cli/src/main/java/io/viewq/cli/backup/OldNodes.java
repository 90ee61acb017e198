package io.viewq.cli.backup;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.connect.Reached;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.ZonePrefix;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that may still serve an old era of the groups that are to be resumed. The replicas
 * refuse a resume too while there are any, but only this can say so at once, and for all groups.
 *
 * @param site the one that the operator has named, or empty
 * @param zone likewise. It names a site too if it is that site's name, or begins with it and a dash
 */
record OldNodes(Reached reached, String site, String zone, List<Integer> groups) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /**
   * Throws if some are not fenced, unless the operator has named them in a word, which it records.
   */
  void requireStopped(boolean hasWord) throws IOException, InterruptedException {
    try (DirectoryClient directory =
        new DirectoryClient(List.of(reached.contact()), reached.credentials(), PATIENCE)) {
      Topology map = directory.map(0).map();
      List<String> unfenced =
          Stream.concat(
                  groups.stream().flatMap(it -> Fences.unfencedSiteOf(map, it).stream()),
                  Stream.of(site).filter(it -> hasWord && Fences.isUnfenced(map, it)))
              .distinct()
              .toList();
      List<String> uncovered = unfenced.stream().filter(it -> !hasWord || !isNamed(it)).toList();
      if (!uncovered.isEmpty()) {
        throw new CommandException(
            ExitCode.REFUSED,
            "the old nodes of %s are not fenced, and may be sending robots to the same tasks, so nothing was resumed. Let them reach another site; or make sure that they are stopped or destroyed, and run %s"
                .formatted(
                    String.join(" and ", uncovered),
                    uncovered.stream()
                        .map("'viewq resume --site %s --old-nodes-stopped'"::formatted)
                        .collect(joining(" and "))));
      }
      for (String name : unfenced) {
        var _ = directory.propose(Proposal.of(new MapChange.VouchForFence(name, map.version())));
      }
    } catch (DirectoryClient.Refusal e) {
      throw new CommandException(
          e.isDenial() ? ExitCode.DENIED : ExitCode.REFUSED,
          "nothing was resumed: " + e.getMessage());
    } catch (ClusterException e) {
      throw new CommandException(ExitCode.UNAVAILABLE, "nothing was resumed: " + e.getMessage());
    }
  }

  private boolean isNamed(String name) {
    return site.isEmpty() ? ZonePrefix.ofSite(name).covers(zone) : site.equals(name);
  }
}
