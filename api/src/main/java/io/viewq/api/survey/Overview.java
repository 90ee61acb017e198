package io.viewq.api.survey;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.api.backend.NodeVersion;
import io.viewq.api.backend.SiteSummary;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.Links;
import io.viewq.group.NodeId;
import io.viewq.protocol.Placements;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/overview}. */
record Overview(
    String clusterId,
    String node,
    @Nullable Rates rates,
    List<Node> nodes,
    List<GroupHealth> groups,
    GroupHealth directory,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SiteSummary> sites,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<StandbyHealth> standbys,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unfenced,
    List<Timeline.Event> events) {

  /** Requests and refusals a second, and how long the requests took. */
  record Rates(double requests, double refused, double medianWaitMs, double p99WaitMs) {
    static Rates of(Traffic rates) {
      return new Rates(
          rounded(rates.requests()),
          rounded(rates.refused()),
          rounded(rates.waitMillis(0.5)),
          rounded(rates.waitMillis(0.99)));
    }

    private static double rounded(double value) {
      return Math.rint(value * 100) / 100;
    }
  }

  /** A node has vitals or a problem once it has been asked, and rates from its second report. */
  record Node(
      String node,
      String address,
      String state,
      SurveyReport.@Nullable Vitals vitals,
      @Nullable Rates rates,
      @Nullable String problem,
      @Nullable NodeVersion program) {}

  static Overview of(ClusterMap map, Roles roles, Map<String, Finding> known) {
    Function<String, Finding> findings = node -> known.getOrDefault(node, new Finding.Unasked());
    List<Finding.Reported> reported =
        known.values().stream()
            .filter(Finding.Reported.class::isInstance)
            .map(Finding.Reported.class::cast)
            .toList();
    Links links =
        new Links(
            reported.stream()
                .map(Finding.Reported::report)
                .collect(toMap(SurveyReport::node, SurveyReport::suspected)));
    List<Integer> groups = ZoneTable.of(map).groups();
    return new Overview(
        map.getClusterId(),
        nameOf(map.getNode()),
        known.size() == map.getNodesCount() ? totalOf(reported) : null,
        map.getNodesList().stream()
            .map(node -> node(node, roles.stateOf(node.getNumber()), findings))
            .toList(),
        groups.stream()
            .map(group -> GroupHealth.of(group, rosterOf(map, group), findings, links))
            .toList(),
        GroupHealth.of(
            map.getGroupsCount(),
            roles.directory().stream().sorted().map(NodeId::toString).toList(),
            findings,
            links),
        SiteSummary.allIn(map),
        roles.standbys().apply(node -> findings.apply(node.toString()).asKeeper()),
        roles.unfenced(),
        Timeline.of(reported.stream().flatMap(found -> found.report().changes().stream()), groups));
  }

  static String nameOf(int node) {
    return new NodeId(node).toString();
  }

  /** Returns null rather than a sum that leaves out a node which is at work. */
  private static @Nullable Rates totalOf(List<Finding.Reported> reported) {
    Traffic total = Traffic.NONE;
    for (Finding.Reported found : reported) {
      if (found.rates() == null) {
        return null;
      }
      total = total.plus(found.rates());
    }
    return Rates.of(total);
  }

  private static List<String> rosterOf(ClusterMap map, int group) {
    return Placements.of(map, group).getReplicasList().stream()
        .sorted()
        .map(Overview::nameOf)
        .toList();
  }

  private static Node node(NodeAddress node, String state, Function<String, Finding> findings) {
    String name = nameOf(node.getNumber());
    String address = new Address(node.getHost(), node.getPort()).toString();
    return switch (findings.apply(name)) {
      case Finding.Unasked _ -> new Node(name, address, state, null, null, null, null);
      case Finding.Failed(String problem) ->
          new Node(name, address, state, null, null, problem, null);
      case Finding.Reported(SurveyReport report, Traffic rates) ->
          new Node(
              name,
              address,
              state,
              report.vitals(),
              rates == null ? null : Rates.of(rates),
              null,
              report.program());
    };
  }
}
