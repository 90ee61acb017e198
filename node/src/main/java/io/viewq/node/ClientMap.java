package io.viewq.node;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.Framing;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.Site;
import io.viewq.protocol.wire.SplitGroup;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cluster's map as clients get it. It is rebuilt only where something has changed. */
final class ClientMap {
  private final NodeConfig config;
  private final Supplier<Topology> topology;
  private final IntUnaryOperator sequencerOf;
  private volatile ClusterMap last;

  ClientMap(NodeConfig config, Supplier<Topology> topology, IntUnaryOperator sequencerOf) {
    this.config = config;
    this.topology = topology;
    this.sequencerOf = sequencerOf;
    this.last = build(topology.get());
  }

  /** For any thread. */
  ClusterMap get() {
    ClusterMap before = last;
    Topology newest = topology.get();
    ClusterMap known = before.getVersion() == newest.version() ? before : build(newest);
    ClusterMap.Builder changed = null;
    for (int group = 0; group < known.getGroupsCount(); group++) {
      int sequencer = sequencerOf.applyAsInt(group);
      if (known.getGroups(group).getSequencer() != sequencer) {
        changed = changed == null ? known.toBuilder() : changed;
        changed.setGroups(group, known.getGroups(group).toBuilder().setSequencer(sequencer));
      }
    }
    for (int index = 0; index < known.getSitesCount(); index++) {
      Site site = withSequencers(known.getSites(index));
      if (site != null) {
        changed = changed == null ? known.toBuilder() : changed;
        changed.setSites(index, site);
      }
    }
    for (int index = 0; index < known.getSplitGroupsCount(); index++) {
      SplitGroup child = known.getSplitGroups(index);
      int sequencer = sequencerOf.applyAsInt(child.getGroup());
      if (child.getPlacement().getSequencer() != sequencer) {
        changed = changed == null ? known.toBuilder() : changed;
        changed.setSplitGroups(
            index,
            child.toBuilder()
                .setPlacement(child.getPlacement().toBuilder().setSequencer(sequencer)));
      }
    }
    ClusterMap current = changed == null ? known : changed.build();
    last = current;
    return current;
  }

  /** For any thread. */
  long version() {
    return topology.get().version();
  }

  /** Returns the site with its groups' present sequencers, or null if it has them already. */
  private @Nullable Site withSequencers(Site site) {
    Site.Builder changed = null;
    for (int index = 0; index < site.getGroupsCount(); index++) {
      int sequencer = sequencerOf.applyAsInt(site.getFirstGroup() + index);
      if (site.getGroups(index).getSequencer() != sequencer) {
        changed = changed == null ? site.toBuilder() : changed;
        changed.setGroups(index, site.getGroups(index).toBuilder().setSequencer(sequencer));
      }
    }
    return changed == null ? null : changed.build();
  }

  private ClusterMap build(Topology source) {
    ClusterConfig cluster = config.cluster();
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setClusterId(cluster.name())
            .setNode(config.self().number())
            .setKnowsAfterApplied(true)
            .setRevision(Math.min(source.level(), Framing.REVISION))
            .setRetryWindowMs(cluster.retryWindow().toMillis())
            .setKeepFinishedMs(cluster.keepFinished().toMillis())
            .setVersion(source.version());
    source.nodes().forEach(member -> map.addNodes(addressOf(member)));
    map.addAllGroups(placements(source, 0, cluster.groups()));
    for (var site : source.sites()) {
      site.fences().stream()
          .mapToLong(Fence::version)
          .max()
          .ifPresent(version -> map.putPromotions(site.firstGroup(), version));
      map.addSites(
          Site.newBuilder()
              .setName(site.name())
              .addAllNodes(
                  source.nodes().stream()
                      .filter(member -> member.site().equals(site.name()) && !site.isRemoved())
                      .map(member -> member.node().number())
                      .toList())
              .setFirstGroup(site.firstGroup())
              .putAllKeptZones(source.keptZonesOf(site))
              .addAllGroups(placements(source, site.firstGroup(), site.groups())));
    }
    for (GroupSplit split : source.decidedSplits()) {
      map.addSplitGroups(
          SplitGroup.newBuilder()
              .setGroup(split.child())
              .setParent(split.parent())
              .addAllZones(split.zones())
              .setSalt(split.salt())
              .setSite(split.site())
              .setFounded(source.isOver(split))
              .setPlacement(placements(source, split.child(), 1).getFirst()));
    }
    return map.build();
  }

  private static List<GroupPlacement> placements(Topology source, int first, int count) {
    return IntStream.range(first, first + count).mapToObj(it -> placement(source, it)).toList();
  }

  private static GroupPlacement placement(Topology source, int group) {
    List<NodeId> replicas = source.replicasOf(group);
    return GroupPlacement.newBuilder()
        .addAllReplicas(replicas.stream().map(NodeId::number).toList())
        .addAllStandbyNodes(
            Standbys.of(source, source.siteOf(group)).stream()
                .flatMap(standby -> standby.keepers().stream())
                .filter(keeper -> !replicas.contains(keeper))
                .flatMap(keeper -> source.find(keeper).stream())
                .map(ClientMap::addressOf)
                .toList())
        .build();
  }

  private static NodeAddress addressOf(Member member) {
    return NodeAddress.newBuilder()
        .setNumber(member.node().number())
        .setHost(member.address().host())
        .setPort(member.address().port())
        .build();
  }
}
