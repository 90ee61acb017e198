package io.viewq.api.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.api.backend.Administration;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.api.backend.LatestZoneTable;
import io.viewq.api.backend.LogEnds;
import io.viewq.api.backend.NodeVersion;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.api.backend.SiteSummary;
import io.viewq.api.survey.Surveyor;
import io.viewq.cluster.security.Permission;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.group.Checkpoint;
import io.viewq.group.Checkpoint.DeliveredView;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.log.Mark;
import io.viewq.protocol.Placements;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.state.validation.Fields;
import io.viewq.state.validation.InvalidRequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node answers by itself, also without a quorum. */
final class NodePages {
  private static final Logger LOG = LoggerFactory.getLogger(NodePages.class);
  private static final int ANSWER_WITHIN_SECONDS = 4;

  private final Backend backend;
  private final LatestZoneTable zoneTable = new LatestZoneTable();
  private final PrometheusRegistry registry;
  private final Surveyor surveyor;
  private final PrometheusTextFormatWriter metricsWriter = PrometheusTextFormatWriter.create();

  NodePages(Backend backend, PrometheusRegistry registry, Surveyor surveyor) {
    this.surveyor = surveyor;
    this.backend = backend;
    this.registry = registry;
  }

  Response live() {
    return Response.ok(json -> json.put("live", true));
  }

  Response ready() {
    return backend.isReady()
        ? Response.ok(json -> json.put("ready", true))
        : Errors.notReady(
            "The node is starting, catching up, cut off or stopping."
                + " GET /v1/node says what each group is waiting for.");
  }

  Response serving() {
    return backend.isServing()
        ? Response.ok(json -> json.put("serving", true))
        : Errors.notReady(
            "None of the node's replicas is ready, or it has none and reaches no group, or it is stopping"
                + " or much slower than the others."
                + " GET /v1/node says what each group is waiting for.");
  }

  CompletableFuture<Response> metrics(ZonePrefix zonePrefix) {
    return inTime(backend.sequencedQueues(zonePrefix), queues -> scrape(queues, zonePrefix));
  }

  private Response scrape(Backend.Queues queues, ZonePrefix zones) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      metricsWriter.write(text, SiteMetrics.seenWith(zones, registry.scrape()));
      metricsWriter.write(text, QueueMetrics.of(queues, zoneTable.of(backend.clusterMap())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Response(HttpResponseStatus.OK, "", text.toByteArray())
        .with("Content-Type", metricsWriter.getContentType());
  }

  CompletableFuture<Response> zoneLoads(ZonePrefix zonePrefix) {
    return inTime(backend.sequencedQueues(zonePrefix), this::zoneLoads);
  }

  private Response zoneLoads(Backend.Queues found) {
    ZoneTable zones = zoneTable.of(backend.clusterMap());
    Map<String, Long> loads = new TreeMap<>();
    found.queues().stream()
        .filter(queue -> queue.getZoneWritesPerSecond() > 0)
        .forEach(queue -> loads.put(queue.getZone(), queue.getZoneWritesPerSecond()));
    return Response.ok(
        json ->
            ownName(json)
                .objects(
                    "zones",
                    List.copyOf(loads.entrySet()),
                    (out, it) ->
                        out.put("zone", it.getKey())
                            .put("group", zones.groupOf(it.getKey()))
                            .put("writes_per_second", it.getValue())));
  }

  Response placement(String zone) throws InvalidRequestException {
    ClusterMap map = backend.clusterMap();
    ZoneTable zones = zoneTable.of(map);
    int group = zones.groupOf(Fields.name("zone", zone));
    List<Integer> replicas = Placements.of(map, group).getReplicasList();
    List<NodeAddress> nodes =
        map.getNodesList().stream().filter(node -> replicas.contains(node.getNumber())).toList();
    return Response.ok(
        json -> {
          placement(json.put("zone", zone), group, map);
          zones.siteOf(group).ifPresent(site -> json.put("site", site));
          json.objects("nodes", nodes, NodePages::address);
          standbyNodes(json, Placements.of(map, group).getStandbyNodesList());
        });
  }

  Response cluster() {
    ClusterMap map = backend.clusterMap();
    List<Integer> groups = zoneTable.of(map).groups();
    return Response.ok(
        json -> {
          json.put("cluster_id", map.getClusterId())
              .put("node", nameOf(map.getNode()))
              .put("retry_window_ms", map.getRetryWindowMs())
              .objects("nodes", map.getNodesList(), NodePages::address)
              .objects("groups", groups, (out, group) -> placement(out, group, map));
          if (map.getSitesCount() > 0) {
            json.objects("sites", SiteSummary.allIn(map), NodePages::site);
          }
          standbyNodes(json, Placements.standbyNodesOfAuthor(map));
        });
  }

  CompletableFuture<Response> node() {
    return inTime(
        backend.replicas(),
        replicas ->
            Response.ok(
                json ->
                    ownName(json)
                        .objects("groups", replicas, NodePages::replica)
                        .strings("suspected", backend.suspected())
                        .object("program", out -> program(out, backend.version()))
                        .put("arrival_obstacle", backend.arrivalObstacle().orElse(""))));
  }

  CompletableFuture<Response> disk() {
    return inTime(
        CompletableFuture.supplyAsync(backend::diskUse),
        use ->
            Response.ok(
                json ->
                    json.put("spare_bytes", use.spareBytes())
                        .objects(
                            "groups",
                            List.copyOf(use.groupBytes().entrySet()),
                            (out, it) ->
                                out.put("group", it.getKey()).put("bytes", it.getValue()))));
  }

  CompletableFuture<Response> setAside() {
    Administration node = backend.administration();
    // In this order, a backup that is finished meanwhile is in one of the lists.
    return inTime(
        node.backupsUnderWay()
            .thenCompose(
                underWay ->
                    node.backupsSetAside()
                        .thenCombine(
                            node.tasksSetAside(),
                            (backups, files) -> setAside(underWay, backups, files))),
        page -> page);
  }

  private Response setAside(
      List<Integer> underWay, Map<Integer, Checkpoint> backups, List<String> taskFiles) {
    return Response.ok(
        json ->
            ownName(json)
                .strings("task_files", taskFiles)
                .numbers("under_way", underWay)
                .objects(
                    "groups",
                    List.copyOf(backups.entrySet()),
                    (out, it) ->
                        out.put("group", it.getKey())
                            .put("time_ms", it.getValue().timeMillis())
                            .put("log_end", LogEnds.format(Mark.of(it.getValue())))));
  }

  CompletableFuture<Response> healthCheck() {
    return inTime(
        backend.findTrouble(),
        trouble -> Response.ok(json -> ownName(json).put("trouble", trouble.orElse(""))));
  }

  CompletableFuture<Response> group(String group) {
    return inTime(
        backend.replicas(),
        replicas ->
            replicas.stream()
                .filter(replica -> Integer.toString(replica.group()).equals(group))
                .findFirst()
                .map(replica -> Response.ok(json -> replicaWithViews(json, replica)))
                .orElseGet(
                    () ->
                        Errors.notFound(
                            "This node has no replica of that group."
                                + " GET /v1/cluster says which nodes have.")));
  }

  CompletableFuture<Response> report(ZonePrefix zones) {
    return inTime(surveyor.report(zones), Response::encoded);
  }

  CompletableFuture<Response> overview(String token, ZonePrefix zones) {
    return inTime(surveyor.overview(token, zones), Response::encoded);
  }

  CompletableFuture<Response> standbys(String token, ZonePrefix zones) {
    return inTime(surveyor.standbys(token, zones), Response::encoded);
  }

  static Response bearer(TokenGrant grant, long latestIssueSecond, int tokenKey) {
    List<String> allowed =
        Stream.of(Permission.values())
            .filter(grant::allows)
            .map(permission -> permission.name().toLowerCase(Locale.ROOT))
            .toList();
    return Response.ok(
        json -> {
          json.put("name", grant.name())
              .put("role", grant.role())
              .put("zone_prefix", grant.zonePrefix())
              .putIf(grant.site().isPresent(), "site", grant.site().orElse(""))
              .strings(
                  "queues", grant.queues().isLimited() ? grant.queues().patterns() : List.of("*"))
              .strings("may", allowed);
          if (latestIssueSecond > 0 && grant.allows(Permission.ADMINISTER)) {
            json.put("latest_issue_ms", latestIssueSecond * 1_000).put("token_key", tokenKey);
          }
        });
  }

  CompletableFuture<Response> recover(RecoveryOrder order) {
    return inTime(
        backend.recover(order),
        result ->
            Response.ok(
                json ->
                    ownName(json)
                        .numbers("groups", result.groups())
                        .objects(
                            "refusals",
                            List.copyOf(result.refusals().entrySet()),
                            (out, it) ->
                                out.put("group", it.getKey()).put("reason", it.getValue()))));
  }

  /** Renders on the common pool, so that a long page delays neither messages nor clients. */
  static <T> CompletableFuture<Response> inTime(
      CompletableFuture<T> facts, Function<T, Response> page) {
    return facts
        .thenApplyAsync(page)
        .orTimeout(ANSWER_WITHIN_SECONDS, SECONDS)
        .exceptionally(NodePages::failed);
  }

  private static Response failed(Throwable cause) {
    LOG.warn("Could not report on this node: {}", cause.toString());
    return Errors.notReady("The node could not gather the answer. Try again, or see its log.");
  }

  private JsonWriter ownName(JsonWriter json) {
    return json.put("node", nameOf(backend.clusterMap().getNode()));
  }

  private static void standbyNodes(JsonWriter json, List<NodeAddress> nodes) {
    if (!nodes.isEmpty()) {
      json.objects("standby_nodes", nodes, NodePages::address);
    }
  }

  private static void address(JsonWriter json, NodeAddress node) {
    json.put("node", nameOf(node.getNumber()))
        .put("host", node.getHost())
        .put("port", node.getPort());
  }

  private static void program(JsonWriter json, NodeVersion version) {
    json.put("version", version.version())
        .put("highest_level", version.highestLevel())
        .put("level", version.level())
        .put("replicas_behind", version.replicasBehind());
  }

  private static void site(JsonWriter json, SiteSummary site) {
    json.put("site", site.site()).strings("nodes", site.nodes()).numbers("groups", site.groups());
  }

  private static void placement(JsonWriter json, int group, ClusterMap map) {
    GroupPlacement placement = Placements.of(map, group);
    json.put("group", group)
        .strings("replicas", placement.getReplicasList().stream().map(NodeId::new).toList())
        .putIf(placement.getSequencer() != 0, "sequencer", nameOf(placement.getSequencer()));
  }

  private static void replica(JsonWriter json, ReplicaState replica) {
    json.put("group", replica.group()).put("role", replica.status().role());
    replica
        .delivered()
        .view()
        .ifPresentOrElse(
            view -> json.object("view", out -> view(out, view)), () -> json.putNull("view"));
    json.put("delivered", replica.delivered().position())
        .put("digest", hex(replica.delivered().digest()))
        .put("ready", replica.status().ready())
        .putIfSet("quarantined", replica.isQuarantined());
    if (!replica.status().ready()) {
      json.put("waiting_for", replica.status().waitingFor()).put("awaits", replica.awaited());
    }
    replica.logEnd().ifPresent(end -> json.put("log_end", LogEnds.format(end)));
  }

  static void replicaWithViews(JsonWriter json, ReplicaState replica) {
    replica(json, replica);
    json.objects("views", replica.delivered().views(), NodePages::deliveredView);
  }

  private static void deliveredView(JsonWriter json, DeliveredView delivered) {
    view(json, delivered.view());
    json.put("position", delivered.position())
        .put("reason", delivered.view().reason())
        .put("digest", hex(delivered.digest()));
  }

  private static void view(JsonWriter json, View view) {
    json.put("id", view.id())
        .strings("members", view.members())
        .put("sequencer", view.sequencer().toString())
        .put("cause", view.cause());
  }

  private static String nameOf(int node) {
    return new NodeId(node).toString();
  }

  private static String hex(long digest) {
    return HexFormat.of().toHexDigits(digest);
  }
}
