package io.viewq.api.survey;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the nodes for their reports, in rounds, and only while somebody is looking. All who look
 * share the rounds, and a round asks a bounded number of nodes, so the cost grows with neither.
 */
final class Survey {
  static final int NODES_PER_ROUND = 100;
  static final long ROUND_MILLIS = 1_500;

  /** After a pause this long, what was found earlier would mislead. */
  static final long FORGET_MILLIS = 15_000;

  /** Asks one node. The future always completes, and its failure's message is for operators. */
  interface Asker {
    CompletableFuture<SurveyReport> ask(NodeAddress node, String token);
  }

  private record StandbysPage(
      List<StandbyHealth> standbys,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unfenced) {}

  private final Asker asker;
  private final LongSupplier monotonicMillis;
  private final Map<String, Finding> findings = new ConcurrentHashMap<>();
  private @Nullable CompletableFuture<byte[]> latest;
  private long begunMillis;
  private int nextTurn;

  Survey(Asker asker, LongSupplier monotonicMillis) {
    this.asker = asker;
    this.monotonicMillis = monotonicMillis;
    this.begunMillis = monotonicMillis.getAsLong();
  }

  /** Returns an {@link Overview} as JSON. The caller has checked that the token may monitor. */
  synchronized CompletableFuture<byte[]> overview(ClusterMap map, Roles roles, String token) {
    long ageMillis = monotonicMillis.getAsLong() - begunMillis;
    if (latest == null || (latest.isDone() && ageMillis >= ROUND_MILLIS)) {
      if (ageMillis >= FORGET_MILLIS) {
        findings.clear();
      }
      begunMillis += ageMillis;
      latest = round(map, token).thenApplyAsync(_ -> render(map, roles));
    }
    return latest.copy();
  }

  /** Whether nobody has looked for so long that nothing would be kept. */
  synchronized boolean isIdle() {
    return monotonicMillis.getAsLong() - begunMillis >= FORGET_MILLIS;
  }

  /** Returns the body of {@code GET /v1/standbys}. It has the sites that those zones overlap. */
  CompletableFuture<byte[]> standbys(
      ClusterMap map, Topology topology, String token, ZonePrefix zones) {
    Roles roles = Roles.of(topology, zones);
    Set<NodeId> keepers = Standbys.keepers(topology).collect(toSet());
    Map<String, Finding> found = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            map.getNodesList().stream()
                .filter(node -> keepers.contains(new NodeId(node.getNumber())))
                .map(node -> ask(map, node, token, found))
                .toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ ->
                roles
                    .standbys()
                    .apply(
                        node ->
                            found.getOrDefault(node.toString(), new Finding.Unasked()).asKeeper()))
        .thenApply(
            standbys ->
                Json.MAPPER.writeValueAsBytes(new StandbysPage(standbys, roles.unfenced())));
  }

  private CompletableFuture<Void> round(ClusterMap map, String token) {
    List<NodeAddress> nodes = map.getNodesList();
    int first = nextTurn;
    int count = Math.min(nodes.size(), NODES_PER_ROUND);
    nextTurn = (first + count) % nodes.size();
    return CompletableFuture.allOf(
        IntStream.range(first, first + count)
            .mapToObj(turn -> ask(map, nodes.get(turn % nodes.size()), token, findings))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> ask(
      ClusterMap map, NodeAddress node, String token, Map<String, Finding> into) {
    String name = Overview.nameOf(node.getNumber());
    return asker
        .ask(node, token)
        .handle(
            (report, failure) ->
                failure == null
                    ? findingIn(report, map, name)
                    : new Finding.Failed(String.valueOf(failure.getMessage())))
        .thenAccept(finding -> into.put(name, finding));
  }

  private Finding findingIn(SurveyReport report, ClusterMap map, String name) {
    return report.clusterId().equals(map.getClusterId()) && report.node().equals(name)
        ? findings.getOrDefault(name, new Finding.Unasked()).followedBy(report)
        : new Finding.Failed("another node has its address");
  }

  private byte[] render(ClusterMap map, Roles roles) {
    findings
        .keySet()
        .retainAll(
            map.getNodesList().stream()
                .map(node -> Overview.nameOf(node.getNumber()))
                .collect(toSet()));
    return Json.MAPPER.writeValueAsBytes(Overview.of(map, roles, findings));
  }
}
