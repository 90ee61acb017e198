package io.viewq.admin.backup;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.ClusterFinder;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.text.SignalNotice;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.Placements;
import io.viewq.protocol.wire.ClusterMap;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Writes a backup of all of a cluster's groups. Any map may be old, so the copied groups have the
 * last word on which others there are: each says what it has given away.
 */
public record BackupWriter(Path target, Credentials credentials, Instant began, PrintWriter err) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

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
  private Optional<ClusterMap> tryWith(ClusterMap map) throws IOException, InterruptedException {
    Download download =
        new Download(map, older -> ClusterFinder.mapAfter(older, credentials), credentials);
    try (Draft draft = new Draft(target);
        var _ = new SignalNotice(err, "no backup was written; delete " + draft.directory())) {
      ClusterMap unsplit = map.toBuilder().clearSplitGroups().build();
      Contents contents =
          Contents.copy(
              List.copyOf(Placements.all(unsplit).keySet()),
              group -> download.copy(group, draft.directory()),
              download::firstSplits,
              download::begunGroups);
      List<String> otherSites = download.sitesMissingFrom(map);
      Optional<ClusterMap> newer = download.mapWithAnyOf(otherSites);
      if (newer.isEmpty()) {
        draft.publish(Manifest.of(unsplit, began, contents, otherSites, keepEventsMillis(map)));
      }
      return newer;
    }
  }

  /** The clients' map lacks it. Nodes before 0.3.0 have no events, and so no setting. */
  private long keepEventsMillis(ClusterMap map) throws IOException, InterruptedException {
    if (map.getRevision() == 0) {
      return 0;
    }
    List<Address> nodes =
        map.getNodesList().stream()
            .sorted(Comparator.comparing(it -> it.getNumber() != map.getNode()))
            .map(it -> new Address(it.getHost(), it.getPort()))
            .toList();
    try (DirectoryClient directory = new DirectoryClient(nodes, credentials, PATIENCE)) {
      return directory.withLongestKeptEvents(directory.map(0)).settings().keepEvents().toMillis();
    } catch (ClusterException _) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "no node gave the cluster's settings, so no backup was written; see 'viewq status'");
    }
  }
}
