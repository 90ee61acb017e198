package io.viewq.lab.stage;

import static java.util.Objects.requireNonNull;

import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cluster.topology.Topology;
import io.viewq.lab.load.Workload;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where a workload's zones fall in a local cluster whose groups have their preferred sequencers.
 */
public final class Groups {
  private final LocalCluster cluster;
  private final Topology map;
  private final Map<Integer, Integer> devicesByGroup = new TreeMap<>();
  private final Map<Integer, String> busiestZones = new TreeMap<>();

  Groups(LocalCluster cluster, Workload workload) {
    this.cluster = cluster;
    map = cluster.reshaper().map();
    workload
        .devicesByZone()
        .forEach(
            (zone, devices) -> {
              devicesByGroup.merge(cluster.groupOf(zone), devices, Integer::sum);
              busiestZones.putIfAbsent(cluster.groupOf(zone), zone);
            });
  }

  /** Returns the groups that have devices. */
  public Set<Integer> inUse() {
    return devicesByGroup.keySet();
  }

  public String zoneIn(int group) {
    return requireNonNull(busiestZones.get(group));
  }

  /** Returns a group's replicas: its sequencer, then its successor, and so on. */
  public List<LocalNode> replicasOf(int group) {
    return map.group(group).target().stream().map(id -> cluster.node(id.toString())).toList();
  }

  public LocalNode sequencerOf(int group) {
    return replicasOf(group).getFirst();
  }

  public LocalNode busiestSequencer() {
    return Collections.max(cluster.ownNodes(), Comparator.comparingInt(this::devicesOn));
  }

  /** Returns the busiest group of the busiest sequencer. */
  public int busiest() {
    return Collections.max(sequencedBy(busiestSequencer()).toList(), Map.Entry.comparingByValue())
        .getKey();
  }

  /** Returns the busiest group that has a follower on this machine. */
  public int busiestFollowed() {
    return devicesByGroup.entrySet().stream()
        .filter(group -> !ownFollowersOf(group.getKey()).isEmpty())
        .max(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }

  public List<LocalNode> ownFollowersOf(int group) {
    return replicasOf(group).stream().skip(1).filter(cluster.ownNodes()::contains).toList();
  }

  public List<LocalNode> allBut(LocalNode node) {
    return cluster.nodes().stream().filter(other -> !other.equals(node)).toList();
  }

  boolean haveTheirPreferredSequencers() throws InterruptedException {
    return cluster.inspector().views().entrySet().stream()
        .allMatch(view -> view.getValue().sequencer().equals(sequencerOf(view.getKey()).name()));
  }

  private int devicesOn(LocalNode node) {
    return sequencedBy(node).mapToInt(Map.Entry::getValue).sum();
  }

  private Stream<Map.Entry<Integer, Integer>> sequencedBy(LocalNode node) {
    return devicesByGroup.entrySet().stream()
        .filter(group -> sequencerOf(group.getKey()).equals(node));
  }
}
