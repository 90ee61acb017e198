package io.viewq.admin.backup;

import static java.util.stream.Collectors.joining;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.ClusterFinder;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.text.SignalNotice;
import io.viewq.admin.text.Terminal;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.protocol.Placements;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Site;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Writes a backup of the groups that it can reach, and names the others in its manifest. Any map
 * may be old, so the copied groups have the last word on which others there are: each says what it
 * has given away.
 *
 * @param site the only one to copy, or empty for the whole cluster
 * @param err hears why a group or a site is missing
 * @param standbys those that it may read from
 */
public record BackupWriter(
    Path target,
    String site,
    Credentials credentials,
    Instant began,
    PrintWriter err,
    List<StandbyHealth> standbys) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Nodes that give an earlier one may lack the page that names the tokens' key. */
  private static final int WHOAMI_REVISION = 3;

  /** What the manifest records of the cluster, and the clients' map lacks. */
  private record Settings(long keepEventsMillis, int tokenKey) {}

  /** Begins with the groups of that map. */
  public void write(ClusterMap first) throws IOException, InterruptedException {
    Optional<ClusterMap> untried = Optional.of(first);
    while (untried.isPresent()) {
      untried = tryWith(untried.get());
    }
  }

  /**
   * Writes the backup, or else returns a map with a site that this one lacks. All groups must then
   * be copied again: one that was frozen before it gave zones up does not say which it has kept.
   */
  private Optional<ClusterMap> tryWith(ClusterMap first) throws IOException, InterruptedException {
    Sources sources = new Sources(first, older -> ClusterFinder.mapAfter(older, credentials));
    if (!site.isEmpty()) {
      sources.renewMapAt(siteIn(first));
    }
    ClusterMap unsplit = sources.map().toBuilder().clearSplitGroups().build();
    Settings settings = settingsAt(sources);
    StandbySources copies = new StandbySources(standbys, began);
    Download download = new Download(sources, copies, credentials);
    try (Draft draft = new Draft(target);
        var _ = new SignalNotice(err, "no backup was written; delete " + draft.directory())) {
      ClusterCopy cluster =
          new ClusterCopy(site, sources, copies, download, draft.directory(), err);
      GroupWalk walk = new GroupWalk(cluster);
      Contents contents = walk.copyFrom(List.copyOf(Placements.all(unsplit).keySet()));
      if (contents.groups().isEmpty()) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "no group could be copied, so no backup was written; see 'viewq status'");
      }
      List<Gap> gaps = new ArrayList<>(cluster.gapsIn(contents));
      List<String> sitesWithoutGroups = new ArrayList<>();
      for (String other : site.isEmpty() ? download.sitesMissingFrom(unsplit) : List.<String>of()) {
        try {
          Optional<ClusterMap> newer = download.mapWith(other);
          if (newer.isPresent()) {
            return newer;
          }
          sitesWithoutGroups.add(other);
        } catch (Download.Unreached e) {
          Terminal.complain(
              err, "the site %s cannot be copied. %s".formatted(other, e.getMessage()));
          gaps.add(new Gap(other, List.of()));
        }
      }
      Manifest manifest =
          Manifest.of(
              unsplit,
              began,
              contents,
              sitesWithoutGroups,
              settings.keepEventsMillis(),
              site,
              gaps,
              cluster.datesOfSites(walk.sources()),
              copies.dates(),
              settings.tokenKey());
      draft.publish(manifest);
      new BackupNotice(sources, credentials).send(manifest, cluster.siteOfGroup());
      return Optional.empty();
    }
  }

  private Site siteIn(ClusterMap map) {
    List<Site> sites = map.getSitesList().stream().filter(it -> it.getNodesCount() > 0).toList();
    String names = sites.stream().map(Site::getName).collect(joining(", "));
    return sites.stream()
        .filter(it -> it.getName().equals(site))
        .findAny()
        .orElseThrow(
            () ->
                CommandException.usage(
                    "there is no site %s: the cluster has %s"
                        .formatted(site, sites.isEmpty() ? "none" : names)));
  }

  /** Nodes before 0.3.0 have no events, and so no setting. */
  private Settings settingsAt(Sources sources) throws IOException, InterruptedException {
    if (sources.map().getRevision() == 0) {
      return new Settings(0, 0);
    }
    try (DirectoryClient directory =
        new DirectoryClient(sources.addresses(), credentials, PATIENCE)) {
      return new Settings(
          directory.withLongestKeptEvents(directory.map(0)).settings().keepEvents().toMillis(),
          sources.map().getRevision() >= WHOAMI_REVISION ? directory.tokenKey() : 0);
    } catch (ClusterException _) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "no node gave the cluster's settings, so no backup was written; see 'viewq status'");
    }
  }
}
