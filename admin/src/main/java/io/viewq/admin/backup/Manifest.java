package io.viewq.admin.backup;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.admin.text.Json;
import io.viewq.api.backend.SiteSummary;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.Durations;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.PastSplit;
import io.viewq.node.backup.BackupSource;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Says what a backup is of.
 *
 * @param takenAt when it began: it holds all that had been acknowledged by then
 * @param keepEventsMs 0 if 0.3.0 or an earlier release wrote it
 * @param retryWindowMs likewise 0 then
 * @param groups those that it has files of, in ascending order
 * @param sites in the order of their groups; empty if the cluster has none. One that has been
 *     removed has no nodes
 * @param nodesWithoutSite how many a cluster with sites had
 * @param splits those that the groups had made when they were frozen, and those that the restore is
 *     to finish. See {@link GroupWalk}
 * @param sitesWithoutGroups those to which groups had given zones, and which were still being
 *     added. 0.3.0 did not list them
 * @param site the only one that was asked for, or empty
 * @param missing all that it lacks, whether that was asked for or not
 * @param olderSites in place of {@code takenAt}, the date of each site that has come from a standby
 *     that was behind. A dash stands for the shared groups
 * @param olderGroups the same for each such group, of which a site has the oldest
 * @param tokenKey see {@link BackupSource#tokenKey}. Releases before 0.6.0 did not record it
 */
public record Manifest(
    int version,
    String clusterId,
    Instant takenAt,
    long keepFinishedMs,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long keepEventsMs,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long retryWindowMs,
    List<BackupPoint> groups,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<SiteSummary> sites,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        int nodesWithoutSite,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<PastSplit> splits,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> sitesWithoutGroups,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) String site,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Gap> missing,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Instant> olderSites,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Instant> olderGroups,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        int tokenKey) {
  static final String FILE = "manifest.json";

  /** Earlier releases can read it. */
  static final int VERSION = 1;

  /** They would pass over sites and splits, and take their groups for shared ones. */
  private static final int VERSION_WITH_SITES = 2;

  /** Some group is above the first level, and has rows that 0.3.0 cannot read. */
  private static final int VERSION_WITH_LEVELS = 3;

  /** It lacks some groups, and 0.4.0 would take it for whole. Or it has a removed site. */
  private static final int VERSION_WITH_GAPS = 4;

  /** Takes a map without the groups that splits have made. */
  static Manifest of(
      ClusterMap map,
      Instant takenAt,
      Contents contents,
      List<String> sitesWithoutGroups,
      long keepEventsMs,
      String site,
      List<Gap> missing,
      Map<String, Instant> olderSites,
      Map<Integer, Instant> olderGroups,
      int tokenKey) {
    int version;
    if (!missing.isEmpty() || map.getSitesList().stream().anyMatch(it -> it.getNodesCount() == 0)) {
      version = VERSION_WITH_GAPS;
    } else if (levelOf(contents.groups()) > Program.FIRST_LEVEL) {
      version = VERSION_WITH_LEVELS;
    } else {
      version =
          map.getSitesCount() == 0 && contents.splits().isEmpty() ? VERSION : VERSION_WITH_SITES;
    }
    return new Manifest(
        version,
        map.getClusterId(),
        takenAt,
        map.getKeepFinishedMs(),
        keepEventsMs,
        map.getRetryWindowMs(),
        contents.groups(),
        SiteSummary.withRemovedIn(map),
        countNodesWithoutSite(map),
        contents.splits(),
        sitesWithoutGroups,
        site,
        missing,
        olderSites,
        olderGroups,
        tokenKey);
  }

  /**
   * If there are any, the shared groups are on no others. A site that is being added is not listed.
   */
  private static int countNodesWithoutSite(ClusterMap map) {
    Set<Integer> hosts =
        map.getGroupsList().stream().flatMap(it -> it.getReplicasList().stream()).collect(toSet());
    boolean areApart =
        map.getSitesList().stream()
            .allMatch(site -> Collections.disjoint(site.getNodesList(), hosts));
    return map.getSitesCount() > 0 && areApart ? hosts.size() : 0;
  }

  static Manifest read(Path directory) throws IOException {
    try {
      return ManifestCheck.passed(parse(directory));
    } catch (JacksonException | ConfigException e) {
      throw new IOException(
          "the backup in %s is damaged: %s is not one that 'viewq backup' wrote (%s)"
              .formatted(directory, FILE, ManifestCheck.describe(e)),
          e);
    }
  }

  private static Manifest parse(Path directory) throws IOException {
    JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(directory.resolve(FILE)));
    int version = json.path("version").asInt(0);
    if (version < VERSION || version > VERSION_WITH_GAPS) {
      throw new IOException(
          "the backup in %s has format version %d, and this program reads only versions up to %d"
              .formatted(directory, version, VERSION_WITH_GAPS));
    }
    return ManifestCheck.WITHOUT_NULLS.treeToValue(json, Manifest.class);
  }

  void write(Path directory) throws IOException {
    String json = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this);
    Files.writeString(directory.resolve(FILE), json + "\n");
  }

  /** Returns the point of the group's own file. */
  Optional<BackupPoint> group(int number) {
    return groups.stream().filter(it -> it.group() == number).findFirst();
  }

  /**
   * Returns the time up to which it has all of that site. An empty name means the shared groups.
   */
  Instant dateOf(String name) {
    return olderSites.getOrDefault(name.isEmpty() ? FirstSites.NO_SITE : name, takenAt);
  }

  /**
   * Returns what it lacks of one site, or of the whole cluster if the name is empty. A group counts
   * for its own site, though 0.5.0 listed it under the one where it served. It also counts for the
   * only site of a backup that has asked for it.
   */
  public List<Gap> gapsIn(String wanted) {
    SortedMap<String, SortedSet<Integer>> bySite = new TreeMap<>();
    for (Gap gap : missing) {
      if (gap.groups().isEmpty()) {
        bySite.putIfAbsent(gap.site(), new TreeSet<>());
      }
      boolean wasAskedFor = !site.isEmpty() && site.equals(wanted) && site.equals(gap.site());
      for (int group : gap.groups()) {
        bySite.computeIfAbsent(wasAskedFor ? site : siteOf(group), _ -> new TreeSet<>()).add(group);
      }
    }
    return bySite.entrySet().stream()
        .filter(it -> wanted.isEmpty() || it.getKey().equals(wanted))
        .map(it -> new Gap(it.getKey(), List.copyOf(it.getValue())))
        .toList();
  }

  /** Returns an empty name for a group that lives as the shared ones do. */
  private String siteOf(int group) {
    return splitOf(group)
        .map(PastSplit::site)
        .or(
            () ->
                sites.stream()
                    .filter(it -> it.groups().contains(group))
                    .map(SiteSummary::site)
                    .findFirst())
        .filter(name -> !removedSites().contains(name))
        .orElse("");
  }

  /** Whether the cluster had that site, as far as the backup knows. */
  public boolean knows(String name) {
    return siteNames().contains(name) || (!name.isEmpty() && !gapsIn(name).isEmpty());
  }

  private Contents contents() {
    return new Contents(
        groups, missing.stream().flatMap(gap -> gap.groups().stream()).sorted().toList(), splits);
  }

  private Optional<PastSplit> splitOf(int child) {
    return splits.stream().filter(it -> it.child() == child).findFirst();
  }

  /** Returns the level that a cluster needs for it. */
  public int level() {
    return levelOf(groups);
  }

  private static int levelOf(List<BackupPoint> groups) {
    return groups.stream().mapToInt(BackupPoint::level).reduce(Program.FIRST_LEVEL, Math::max);
  }

  /** Whether the backup has all the tasks that the site had, or says that it lacks them. */
  boolean accountsFor(String name) {
    return knows(name) || sitesWithoutGroups.contains(name);
  }

  /** Whether that cluster divides the zones among its groups in the same way. */
  public boolean hasGroupsOf(ClusterConfig cluster) {
    return cluster.groups() == sharedGroups()
        && cluster.siteGroups() == siteGroups()
        && List.copyOf(cluster.firstSites().sizes().keySet())
            .equals(siteNames().stream().filter(it -> !removedSites().contains(it)).toList())
        && cluster.pastGroups().equals(pastGroups());
  }

  public PastGroups pastGroups() {
    return new PastGroups(
        sites.stream().map(SiteSummary::site).toList(),
        splitsInItsSites(),
        contents().missingNumbers(),
        removedSites());
  }

  private List<PastSplit> splitsInItsSites() {
    return splits.stream()
        .map(
            it ->
                new PastSplit(
                    it.parent(),
                    it.child(),
                    it.zones(),
                    it.salt(),
                    // The site may have been added while the backup was being taken.
                    siteNames().contains(it.site()) ? it.site() : ""))
        .toList();
  }

  /**
   * Returns the options of {@code viewq init} that a cluster needs to take this backup. Its sites
   * may have other numbers of nodes than these.
   *
   * @param keepEvents see {@link Backup#keepEvents}
   */
  String initOptions(Path backup, Duration keepEvents) {
    String options =
        "--for-restore%s --groups %s --keep-finished %s"
                .formatted(
                    pastGroups().equals(PastGroups.NONE)
                        ? ""
                        : " --groups-of " + asShellWord(backup.toString()),
                    sharedGroups(),
                    Durations.format(Duration.ofMillis(keepFinishedMs)))
            + unlessDefault("--keep-events", keepEvents, ClusterConfig.DEFAULT_KEEP_EVENTS)
            + unlessDefault(
                "--retry-window",
                Duration.ofMillis(retryWindowMs),
                ClusterConfig.DEFAULT_RETRY_WINDOW);
    String ofNodes =
        Stream.concat(
                Collections.nCopies(nodesWithoutSite, FirstSites.NO_SITE).stream(),
                sites.stream().flatMap(it -> it.nodes().stream().map(_ -> it.site())))
            .collect(joining(","));
    if (sites.isEmpty()) {
      return options;
    }
    return "%s%s --site-groups %s%s"
        .formatted(
            options,
            hasSmallSite() ? " --replicas 1" : "",
            siteGroups(),
            removedSites().size() == sites.size() ? "" : " --sites " + ofNodes);
  }

  /** By default, {@code init} takes such a site for a misspelling. */
  private boolean hasSmallSite() {
    return IntStream.concat(
            IntStream.of(nodesWithoutSite), sites.stream().mapToInt(it -> it.nodes().size()))
        .anyMatch(nodes -> nodes == 1 || nodes == 2);
  }

  private static String unlessDefault(String option, Duration value, String byDefault) {
    return value.isZero() || value.equals(Durations.parse(byDefault))
        ? ""
        : " " + option + " " + Durations.format(value);
  }

  private static String asShellWord(String text) {
    return text.matches("[\\w./:-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  private int sharedGroups() {
    int roots = (int) contents().numbers().stream().filter(it -> splitOf(it).isEmpty()).count();
    return roots - sites.size() * siteGroups();
  }

  private int siteGroups() {
    return sites.isEmpty() ? 0 : sites.getFirst().groups().size();
  }

  List<String> removedSites() {
    return sites.stream().filter(it -> it.nodes().isEmpty()).map(SiteSummary::site).toList();
  }

  private List<String> siteNames() {
    return sites.stream().map(SiteSummary::site).sorted().toList();
  }
}
