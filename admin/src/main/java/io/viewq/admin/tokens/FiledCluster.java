package io.viewq.admin.tokens;

import io.viewq.admin.CommandException;
import io.viewq.admin.map.FiledMaps;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.security.RevocationText;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.cluster.security.TokenVerifier;
import io.viewq.cluster.topology.SiteNames;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.Zones;
import io.viewq.state.access.RevokedTokens;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** What the directory from {@code init} knows of its cluster that bears on a new token. */
public record FiledCluster(SortedSet<String> sites, RevokedTokens revoked, int level) {
  /** Nodes of earlier releases let a site's token into the sites within that one. */
  private static final int INNER_SITES_LEVEL = 4;

  /** Reads the nodes' settings and maps there, and warns of those that cannot be read. */
  public static FiledCluster in(Path directory, Consumer<String> warn) throws IOException {
    SortedSet<String> sites = new TreeSet<>();
    Optional<String> clusterId = Optional.empty();
    int firstLevel = 0;
    for (NodeId node : ClusterDirectory.nodesIn(directory)) {
      try {
        ClusterConfig settings = NodeFile.read(directory.resolve(node.toString())).cluster();
        sites.addAll(settings.firstSites().sizes().keySet());
        clusterId = Optional.of(settings.name());
        if (settings.origin() instanceof Origin.Founding founding) {
          firstLevel = founding.level();
        }
      } catch (ConfigException e) {
        warn.accept(String.valueOf(e.getMessage()));
      }
    }
    List<Topology> maps =
        clusterId.isEmpty()
            ? List.of()
            : FiledMaps.of(Optional.of(directory), clusterId.get(), warn).maps();
    maps.forEach(map -> sites.addAll(SiteNames.withThoseUnderWay(map)));
    return new FiledCluster(
        sites,
        RevocationText.readAll(maps.stream().flatMap(map -> map.revoked().stream()).toList()),
        maps.stream().mapToInt(Topology::level).reduce(firstLevel, Math::max));
  }

  /** Dates a grant after the revocations of its name, even if this machine's clock is behind. */
  public TokenGrant date(TokenGrant grant) {
    long firstGoodSecond = revoked.firstGoodSecondOf(TokenVerifier.digestOfName(grant.name()));
    return grant.issuedAt(Math.max(grant.issuedSecond(), firstGoodSecond));
  }

  /** Limits a grant to one site, or refuses if it would work at none or at more. */
  public TokenGrant limitToSite(TokenGrant grant, String site) {
    if (!sites.contains(site)) {
      throw CommandException.usage(
          "these files know of no site '%s', %s. If it is new, first run 'viewq cluster wait --cluster DIR'"
              .formatted(
                  site,
                  sites.isEmpty() ? "nor of any other" : "only of " + String.join(", ", sites)));
    }
    for (String other : sites) {
      if (level < INNER_SITES_LEVEL && !other.equals(site) && Zones.isWithin(other, site)) {
        throw CommandException.usage(
            "below level %3$d, a token for the site %1$s may also work at %2$s, whose zones' names begin alike. Raise the level with 'viewq cluster upgrade', or give --zones with a longer prefix, such as %1$s-dock"
                .formatted(site, other, INNER_SITES_LEVEL));
      }
    }
    return grant.atSite(site);
  }
}
