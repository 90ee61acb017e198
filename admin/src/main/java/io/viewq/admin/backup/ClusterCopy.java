package io.viewq.admin.backup;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.text.Terminal;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.ZoneSets;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to copy a running cluster, or one of its sites, into a directory. A group belongs to
 * its own site, wherever it serves.
 */
final class ClusterCopy implements GroupWalk.Cluster {
  /** How long the map may lack a split that a replica has made. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration PAUSE = Duration.ofMillis(500);

  /** Stands for the map of nodes before 0.3.0, which have neither sites nor splits. */
  private static final Topology WITHOUT_SITES =
      new Topology(0, List.of(), 0, List.of(), List.of(), List.of());

  private final String site;
  private final Sources sources;
  private final StandbySources standbys;
  private final Download download;
  private final Path directory;
  private final PrintWriter err;

  /** The site that each group was asked for under, which is empty for the shared ones. */
  private final Map<Integer, String> siteOfGroup = new ConcurrentHashMap<>();

  private @Nullable Topology known;

  /** {@code site} is the only one to copy, or empty for all. {@code err} hears what is missing. */
  ClusterCopy(
      String site,
      Sources sources,
      StandbySources standbys,
      Download download,
      Path directory,
      PrintWriter err) {
    this.site = site;
    this.sources = sources;
    this.standbys = standbys;
    this.download = download;
    this.directory = directory;
    this.err = err;
  }

  @Override
  public Topology mapShowing(Collection<BackupPoint> copies)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    for (Topology map = known == null ? readMap() : known; ; map = readMap()) {
      Optional<BackupPoint> ahead = firstAheadOf(map, copies);
      if (ahead.isEmpty()) {
        known = map;
        return map;
      } else if (Instant.now().isAfter(deadline)) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "the cluster's map does not yet show a split of group %d, so no backup was written; see 'viewq cluster show'"
                .formatted(ahead.get().group()));
      }
      Thread.sleep(PAUSE);
      sources.renewMap();
    }
  }

  private static Optional<BackupPoint> firstAheadOf(Topology map, Collection<BackupPoint> copies) {
    return copies.stream()
        .filter(it -> it.splits() > 0)
        .filter(it -> it.splits() > ZoneSets.wanted(map, it.group()).splits().size())
        .findFirst();
  }

  private Topology readMap() throws IOException, InterruptedException {
    if (sources.map().getRevision() == 0) {
      return WITHOUT_SITES;
    }
    try (DirectoryClient nodes = download.directory()) {
      return nodes.map(sources.map().getVersion()).map();
    } catch (ClusterException _) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "no node gave the cluster's map, so no backup was written; see 'viewq status'");
    }
  }

  @Override
  public Optional<BackupPoint> copy(int group, Topology map)
      throws IOException, InterruptedException {
    boolean isOfSite = !site.isEmpty() && hasTasksOfSite(group, map);
    siteOfGroup.put(group, isOfSite ? site : map.siteOf(group));
    if (!site.isEmpty() && !isOfSite) {
      return Optional.empty();
    }
    try {
      return Optional.of(download.copy(group, it -> Standbys.covers(map, it, group), directory));
    } catch (Download.Unreached e) {
      if (!"".equals(e.getMessage())) {
        Terminal.complain(
            err, "no replica could give group %d. %s".formatted(group, e.getMessage()));
      }
      return Optional.empty();
    }
  }

  /**
   * A site's backup has what its standby would: its own groups, and those that have yet to leave
   * its nodes. Until a child of the site is known to have served, its tasks may be in the parent.
   */
  private boolean hasTasksOfSite(int group, Topology map) {
    return Standbys.covers(map, site, group)
        || map.splitsUnderWay().stream()
            .anyMatch(it -> it.isDecided() && it.parent() == group && it.site().equals(site));
  }

  @Override
  public boolean isOlder(int group) {
    return standbys.dates().containsKey(group);
  }

  /** Returns the site under which each group was asked for. */
  Map<Integer, String> siteOfGroup() {
    return Map.copyOf(siteOfGroup);
  }

  List<Gap> gapsIn(Contents contents) {
    return contents.absent().stream()
        .collect(groupingBy(it -> siteOfGroup.getOrDefault(it, ""), TreeMap::new, toList()))
        .entrySet()
        .stream()
        .map(it -> new Gap(it.getKey(), it.getValue()))
        .toList();
  }

  /**
   * Returns the date of each wanted site that is older than the backup, by its oldest group.
   *
   * @param sourceOfGroup see {@link GroupWalk#sources}
   */
  Map<String, Instant> datesOfSites(Map<Integer, Integer> sourceOfGroup) {
    Map<String, Instant> bySite = new TreeMap<>();
    sourceOfGroup.forEach(
        (group, source) -> {
          Instant date = standbys.dates().get(source);
          String name = siteOfGroup.getOrDefault(group, "");
          if (date != null && (site.isEmpty() || site.equals(name))) {
            bySite.merge(
                name.isEmpty() ? FirstSites.NO_SITE : name,
                date,
                (one, other) -> one.isBefore(other) ? one : other);
          }
        });
    return bySite;
  }
}
