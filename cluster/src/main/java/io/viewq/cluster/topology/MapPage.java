package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.Protection;
import io.viewq.state.levels.LevelException;
import io.viewq.state.levels.Program;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** A map as operators get it: with the settings that a node needs in order to join. */
public record MapPage(Settings settings, Topology map) {
  /**
   * What was chosen when the cluster was created.
   *
   * @param keepEventsMs 0 for the one that earlier releases' settings imply
   */
  public record Settings(
      String clusterId,
      int groups,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          int siteGroups,
      int replicas,
      long retryWindowMs,
      long keepFinishedMs,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long keepEventsMs,
      Protection protection) {
    public Duration keepEvents() {
      return keepEventsMs == 0
          ? ClusterConfig.impliedKeepEvents(Duration.ofMillis(keepFinishedMs))
          : Duration.ofMillis(keepEventsMs);
    }
  }

  public static MapPage of(ClusterConfig cluster, Topology map) {
    return new MapPage(
        new Settings(
            cluster.name(),
            cluster.groups(),
            cluster.siteGroups(),
            cluster.replicas(),
            cluster.retryWindow().toMillis(),
            cluster.keepFinished().toMillis(),
            cluster.keepEvents().equals(ClusterConfig.impliedKeepEvents(cluster.keepFinished()))
                ? 0
                : cluster.keepEvents().toMillis(),
            cluster.protection()),
        map);
  }

  /**
   * Reads a node's page for a command that acts on it.
   *
   * @throws LevelException if it may hold what this release does not know
   */
  public static MapPage read(JsonNode json) {
    Program.CURRENT.requireKnown(TopologyJson.levelOf(json.path("map")));
    return TopologyJson.MAPPER.treeToValue(json, MapPage.class);
  }

  /** Reads as much as this release knows of the page of any level, for showing it. */
  public static MapPage readKnownPart(JsonNode json) {
    return TopologyJson.MAPPER
        .reader()
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .treeToValue(json, MapPage.class);
  }

  /** Returns the nodes that are not on their way out. */
  public List<Member> staying() {
    return map.nodes().stream().filter(member -> member.state() != Member.State.LEAVING).toList();
  }

  /**
   * Returns the nodes that may answer at their addresses. Those that are leaving come last, but
   * they count, since they may be the only ones that run.
   */
  public List<Member> reachable() {
    List<Member> nodes = new ArrayList<>(staying());
    for (Member member : map.nodes().reversed()) {
      if (member.state() == Member.State.LEAVING
          && nodes.stream().noneMatch(other -> other.address().overlaps(member.address()))) {
        nodes.add(member);
      }
    }
    return nodes;
  }

  /** Returns the configuration of the node that has been added at that address. */
  public NodeConfig configAt(Address address, Optional<Origin.Founder> founder) {
    List<Member> nodes = reachable();
    return new NodeConfig(
        nodes.stream()
            .filter(member -> member.address().equals(address))
            .findFirst()
            .orElseThrow()
            .node(),
        new ClusterConfig(
            HexFormat.fromHexDigitsToLong(settings.clusterId()),
            nodes.stream().map(Member::address).toList(),
            settings.groups(),
            settings.siteGroups(),
            settings.replicas(),
            Duration.ofMillis(settings.retryWindowMs()),
            Duration.ofMillis(settings.keepFinishedMs()),
            settings.keepEvents(),
            settings.protection(),
            new Origin.Added(nodes.stream().map(Member::node).toList(), founder)));
  }
}
