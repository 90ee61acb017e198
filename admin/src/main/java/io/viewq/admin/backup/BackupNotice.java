package io.viewq.admin.backup;

import static java.util.stream.Collectors.toSet;

import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.WholeAnswer;
import io.viewq.admin.text.Json;
import io.viewq.cluster.config.Address;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/** Tells the nodes of which sites there is a whole backup, which they export as a metric. */
record BackupNotice(Sources sources, Credentials credentials) {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** So many at a time, since each may take a handshake. */
  private static final int AT_ONCE = 64;

  private record Body(List<Age> sites) {}

  private record Age(String site, long ageMs) {}

  /**
   * Asks the nodes and keepers of each whole site's groups once. One that misses it only has an
   * older time than the others, and one of an earlier release has no such metric.
   *
   * @param siteOfGroup gives an empty name for a shared group
   */
  void send(Manifest backup, Map<Integer, String> siteOfGroup) {
    Set<String> lacking = backup.gapsIn("").stream().map(Gap::site).collect(toSet());
    Map<Address, Set<String>> sitesByNode = new LinkedHashMap<>();
    siteOfGroup.forEach(
        (group, site) -> {
          if (!lacking.contains(site) && (backup.site().isEmpty() || backup.site().equals(site))) {
            sources
                .withKeepersOf(group)
                .forEach(
                    node ->
                        sitesByNode
                            .computeIfAbsent(Sources.addressOf(node), _ -> new TreeSet<>())
                            .add(site));
          }
        });
    try (HttpClient http = credentials.httpClient()) {
      sitesByNode.entrySet().stream()
          .gather(
              Gatherers.mapConcurrent(
                  AT_ONCE, it -> tell(it.getKey(), bodyFor(it.getValue(), backup), http)))
          .forEach(_ -> {});
    }
  }

  private static Body bodyFor(Set<String> sites, Manifest backup) {
    Instant now = Instant.now();
    return new Body(
        sites.stream()
            .map(
                it -> new Age(it, Math.max(0, Duration.between(backup.dateOf(it), now).toMillis())))
            .toList());
  }

  private boolean tell(Address node, Body body, HttpClient http) {
    HttpRequest request =
        credentials
            .request(node, "/v1/node/backed-up")
            .header("Content-Type", "application/json")
            .timeout(PATIENCE)
            .POST(HttpRequest.BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)))
            .build();
    return WholeAnswer.to(request, http).handle((_, failure) -> failure == null).join();
  }
}
