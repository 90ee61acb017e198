package io.viewq.admin.backup;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.backup.SourceConnection.NodeFailure;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.text.Json;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.PastSplit;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.Placements;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.storage.store.SnapshotCheck;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Copies each group from one of its replicas, and starts again at the next if that one fails. */
final class Download {
  /** How long a node may send nothing. A chunk may take longer, since the link may be slow. */
  private static final Duration SILENCE = Duration.ofSeconds(15);

  /** How long a group that no replica gave is tried again, in case the map was behind. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration PAUSE = Duration.ofMillis(500);

  /** Asks the cluster for its map, beginning with the nodes of an older one. */
  interface MapSource {
    ClusterMap after(ClusterMap older) throws InterruptedException;
  }

  private final MapSource maps;
  private final Credentials credentials;
  private final Duration silence;
  private final boolean isBalanced;
  private final Set<Integer> failedNodes = ConcurrentHashMap.newKeySet();
  private final Set<String> cededSites = new ConcurrentSkipListSet<>();
  private volatile ClusterMap newest;

  /** {@code maps} gives the present map, for when a group has moved since {@code first}. */
  Download(ClusterMap first, MapSource maps, Credentials credentials) {
    this(first, maps, credentials, SILENCE);
  }

  Download(ClusterMap first, MapSource maps, Credentials credentials, Duration silence) {
    this.silence = silence;
    this.newest = first;
    this.maps = maps;
    this.credentials = credentials;
    this.isBalanced = first.getNodesCount() > 1 && addressesIn(first).size() == 1;
  }

  BackupPoint copy(int group, Path directory) throws IOException, InterruptedException {
    List<NodeAddress> failed = List.of();
    Instant deadline = Instant.MAX;
    while (true) {
      List<NodeAddress> sources = sourcesOf(group, newest);
      List<String> problems = new ArrayList<>();
      for (NodeAddress node : sources) {
        try {
          return copy(group, new Address(node.getHost(), node.getPort()), directory);
        } catch (NodeFailure e) {
          failedNodes.add(node.getNumber());
          problems.add("n" + node.getNumber() + ": " + e.getMessage());
        }
      }

      if (deadline.equals(Instant.MAX) || !failed.containsAll(sources)) {
        failed = sources;
        deadline = Instant.now().plus(PATIENCE);
      } else if (Instant.now().isAfter(deadline)) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "no replica could give group %d, so no backup was written; see 'viewq status'. %s"
                .formatted(group, String.join(" ", problems)));
      }
      Thread.sleep(PAUSE);
      renewMap();
    }
  }

  /** Returns a group's first splits. A replica can have made one before some maps show it. */
  List<PastSplit> firstSplits(int count, int parent) throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (true) {
      List<PastSplit> known =
          newest.getSplitGroupsList().stream()
              .filter(it -> it.getParent() == parent)
              .limit(count)
              .map(
                  it ->
                      new PastSplit(
                          parent, it.getGroup(), it.getZonesList(), it.getSalt(), it.getSite()))
              .toList();
      if (known.size() == count) {
        return known;
      }
      if (Instant.now().isAfter(deadline)) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "the cluster's map does not yet show a split of group %d, so no backup was written; see 'viewq cluster show'"
                .formatted(parent));
      }
      Thread.sleep(PAUSE);
      renewMap();
    }
  }

  /** The clients' map leaves out a split until it has been decided, so this reads the whole one. */
  PastGroups begunGroups() throws IOException, InterruptedException {
    try (DirectoryClient directory = directory()) {
      Topology map = directory.map(newest.getVersion()).map();
      List<PastSplit> splits =
          map.splits().stream()
              .map(
                  it ->
                      new PastSplit(
                          it.parent(),
                          it.child(),
                          it.zones(),
                          it.salt(),
                          map.siteOf(it.isCalledOff() ? it.parent() : it.child())))
              .toList();
      return new PastGroups(List.of(), splits, map.skippedGroups());
    } catch (ClusterException _) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "no node gave the cluster's map, so no backup was written; see 'viewq status'");
    }
  }

  /** Returns the sites to which the copied groups have given zones, and which that map lacks. */
  List<String> sitesMissingFrom(ClusterMap map) {
    return cededSites.stream()
        .filter(name -> map.getSitesList().stream().noneMatch(it -> it.getName().equals(name)))
        .toList();
  }

  /**
   * Returns a map with the groups of one of the sites, or nothing if none of them has any yet. Only
   * the directory can say the latter, since any node's map may be old.
   */
  Optional<ClusterMap> mapWithAnyOf(List<String> sites) throws IOException, InterruptedException {
    if (sites.isEmpty()) {
      return Optional.empty();
    }
    Topology current = askDirectoryAbout(sites);
    for (String site : sites) {
      if (current.site(site).isPresent()) {
        return Optional.of(mapAt(site, current));
      } else if (current.plannedSites().stream().noneMatch(it -> it.name().equals(site))) {
        throw lacking(List.of(site), "which the directory does not know. Start that site's nodes");
      }
    }
    return Optional.empty();
  }

  /** The directory answers a change that changes nothing with its map, in every release. */
  private Topology askDirectoryAbout(List<String> sites) throws IOException, InterruptedException {
    try (DirectoryClient directory = directory()) {
      return directory.propose(Proposal.of(new MapChange.Undrain(List.of())).asDryRun()).map();
    } catch (ClusterException _) {
      throw lacking(
          sites, "which the map lacks, and the directory does not answer. See 'viewq status'");
    }
  }

  private ClusterMap mapAt(String site, Topology current) throws InterruptedException {
    ClusterMap.Builder nodes = ClusterMap.newBuilder();
    current.nodes().stream()
        .filter(member -> member.site().equals(site))
        .map(Member::address)
        .forEach(
            it -> nodes.addNodes(NodeAddress.newBuilder().setHost(it.host()).setPort(it.port())));
    ClusterMap map;
    try {
      map = maps.after(nodes.build());
    } catch (CommandException e) {
      throw lacking(List.of(site), "whose nodes gave no map: " + e.getMessage());
    }
    if (sitesMissingFrom(map).contains(site)) {
      throw lacking(List.of(site), "whose nodes have yet to hear of their groups. Run this again");
    }
    return map;
  }

  private static CommandException lacking(List<String> sites, String why) {
    return new CommandException(
        ExitCode.UNAVAILABLE,
        "no backup was written, since it would lack the tasks of the site %s, %s"
            .formatted(String.join(" and ", sites), why));
  }

  private DirectoryClient directory() {
    return new DirectoryClient(addressesIn(newest), credentials, PATIENCE);
  }

  private static List<Address> addressesIn(ClusterMap map) {
    return map.getNodesList().stream()
        .map(it -> new Address(it.getHost(), it.getPort()))
        .distinct()
        .toList();
  }

  /** A node keeps the address at which this command reaches it, which may be a tunnel's. */
  private synchronized void renewMap() throws InterruptedException {
    ClusterMap.Builder map = maps.after(newest).toBuilder();
    if (map.getVersion() > newest.getVersion()) {
      for (int i = 0; i < map.getNodesCount(); i++) {
        NodeAddress.Builder node = map.getNodes(i).toBuilder();
        newest.getNodesList().stream()
            .filter(known -> isBalanced || known.getNumber() == node.getNumber())
            .findFirst()
            .ifPresent(known -> node.setHost(known.getHost()).setPort(known.getPort()));
        map.setNodes(i, node);
      }
      newest = map.build();
    }
  }

  /** Followers come first, in turn. The sequencer is busier, and a silent node costs a timeout. */
  private List<NodeAddress> sourcesOf(int group, ClusterMap map) {
    GroupPlacement placement = Placements.of(map, group);
    List<Integer> replicas = new ArrayList<>(placement.getReplicasList());
    int sequencer = placement.getSequencer() == 0 ? replicas.getFirst() : placement.getSequencer();
    Set<Integer> failed = Set.copyOf(failedNodes);
    replicas.sort(
        Comparator.<Integer, Boolean>comparing(failed::contains)
            .thenComparing(it -> it == sequencer));
    return replicas.stream()
        .flatMap(number -> map.getNodesList().stream().filter(node -> node.getNumber() == number))
        .toList();
  }

  private BackupPoint copy(int group, Address node, Path directory)
      throws IOException, InterruptedException, NodeFailure {
    try (GroupFile file = new GroupFile(directory, group);
        SourceConnection source = new SourceConnection(node, credentials, silence)) {
      // The nodes of earlier releases, which have no sites, would refuse the field.
      String ask = newest.getRevision() == 0 ? "{}" : "{\"sites\": true}";
      JsonNode begun =
          Json.MAPPER.readTree(
              source
                  .post("/v1/node/backup/" + group, ask, status -> isBalanced && status == 503)
                  .body());
      BackupPoint frozen = Json.MAPPER.treeToValue(begun, BackupPoint.class);
      // A node of an earlier release sends no checksum.
      if (frozen.group() != group
          || begun.path("checksum").asLong(frozen.checksum()) != frozen.checksum()) {
        throw new NodeFailure("Its answer was damaged on the way.");
      }

      SnapshotCheck check = frozen.chunkCheck(cededSites::add);
      String cursor = begun.path("next").asString("");
      while (true) {
        // A node that does not know a cursor leaves it unused.
        HttpResponse<byte[]> chunk =
            source.post("/v1/node/chunks/" + cursor, "{}", status -> status == 404);
        file.add(chunk.body());
        if (chunk.body().length == 0) {
          check.end();
          return frozen;
        }
        check.add(chunk.body());
        cursor = chunk.headers().firstValue("Viewq-Next").orElse("");
      }
    } catch (IllegalArgumentException | JacksonException e) {
      throw new NodeFailure("Its answer was damaged on the way: " + e.getMessage() + ".");
    }
  }
}
