package io.viewq.cli.backup;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.cli.text.Json;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.server.api.SiteSummary;
import io.viewq.server.backup.Frozen;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Says what a backup is of.
 *
 * @param takenAt when it began: it holds all that had been acknowledged by then
 * @param groups all of them, in ascending order
 * @param sites in the order of their groups; empty if the cluster has none
 */
record Manifest(
    int version,
    String clusterId,
    Instant takenAt,
    long keepFinishedMs,
    List<Frozen> groups,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<SiteSummary> sites) {
  static final String FILE = "manifest.json";

  /** Earlier releases can read it. */
  static final int VERSION = 1;

  /** They would pass over the sites, and take their groups for shared ones. */
  private static final int VERSION_WITH_SITES = 2;

  static Manifest of(ClusterMap map, Instant takenAt, List<Frozen> groups) {
    int version = map.getSitesCount() == 0 ? VERSION : VERSION_WITH_SITES;
    return new Manifest(
        version,
        map.getClusterId(),
        takenAt,
        map.getKeepFinishedMs(),
        groups,
        SiteSummary.allIn(map));
  }

  static Manifest read(Path directory) throws IOException {
    JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(directory.resolve(FILE)));
    int version = json.path("version").asInt(0);
    if (version != VERSION && version != VERSION_WITH_SITES) {
      throw new IOException(
          "the backup in %s has format version %d, and this program reads only versions up to %d"
              .formatted(directory, version, VERSION_WITH_SITES));
    }
    return Json.MAPPER.treeToValue(json, Manifest.class);
  }

  void write(Path directory) throws IOException {
    String json = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this);
    Files.writeString(directory.resolve(FILE), json + "\n");
  }

  Frozen group(int number) {
    return groups.stream().filter(it -> it.group() == number).findFirst().orElseThrow();
  }

  /** Whether that cluster puts every zone in the group of the same number. */
  boolean hasGroupsOf(ClusterConfig cluster) {
    return cluster.groups() == sharedGroups()
        && cluster.siteGroups() == siteGroups()
        && List.copyOf(cluster.firstSites().sizes().keySet()).equals(siteNames());
  }

  /**
   * Returns the options of {@code viewq init} that a cluster needs to take this backup. Its sites
   * may have other numbers of nodes than these.
   */
  String initOptions() {
    String options =
        "--for-restore --groups %s --keep-finished %s"
            .formatted(sharedGroups(), Durations.format(Duration.ofMillis(keepFinishedMs)));
    String ofNodes =
        sites.stream()
            .flatMap(site -> site.nodes().stream().map(_ -> site.site()))
            .collect(joining(","));
    return sites.isEmpty()
        ? options
        : "%s --site-groups %s --sites %s".formatted(options, siteGroups(), ofNodes);
  }

  private int sharedGroups() {
    return groups.size() - sites.size() * siteGroups();
  }

  private int siteGroups() {
    return sites.isEmpty() ? 0 : sites.getFirst().groups().size();
  }

  private List<String> siteNames() {
    return sites.stream().map(SiteSummary::site).toList();
  }
}
