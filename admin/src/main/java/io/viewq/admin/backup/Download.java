package io.viewq.admin.backup;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.backup.SourceConnection.NodeFailure;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.text.Json;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.storage.store.SnapshotCheck;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Copies each group from one of its replicas, and starts again at the next if that one fails. */
final class Download {
  /** How long a node may send nothing. A chunk may take longer, since the link may be slow. */
  private static final Duration SILENCE = Duration.ofSeconds(15);

  /** How long a group that no replica gave is tried again, in case the map was behind. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration PAUSE = Duration.ofMillis(500);

  /** No node could give some part of the cluster. The message says why. */
  static final class Unreached extends Exception {
    private static final long serialVersionUID = 1;

    Unreached(String why) {
      super(why);
    }
  }

  private final Sources sources;
  private final StandbySources standbys;
  private final Credentials credentials;
  private final Duration silence;
  private final Set<String> cededSites = new ConcurrentSkipListSet<>();

  Download(Sources sources, StandbySources standbys, Credentials credentials) {
    this(sources, standbys, credentials, SILENCE);
  }

  Download(Sources sources, Credentials credentials, Duration silence) {
    this(sources, new StandbySources(List.of(), Instant.now()), credentials, silence);
  }

  private Download(
      Sources sources, StandbySources standbys, Credentials credentials, Duration silence) {
    this.standbys = standbys;
    this.sources = sources;
    this.credentials = credentials;
    this.silence = silence;
  }

  /**
   * A standby that is current spares the site's uplink, and one that is behind is the last resort.
   * It leaves no file of a group that it cannot copy.
   *
   * @param sites those whose standbys keep the group
   */
  BackupPoint copy(int group, Predicate<String> sites, Path directory)
      throws IOException, InterruptedException, Unreached {
    Optional<BackupPoint> current =
        copyFromStandby(group, sites, directory, /* mustBeCurrent= */ true, _ -> {});
    if (current.isPresent()) {
      return current.get();
    }
    try {
      return copyFromReplica(group, directory);
    } catch (Unreached e) {
      StringJoiner problems = new StringJoiner(" ").add(String.valueOf(e.getMessage()));
      return copyFromStandby(group, sites, directory, /* mustBeCurrent= */ false, problems::add)
          .orElseThrow(() -> new Unreached(problems.toString().strip()));
    }
  }

  private Optional<BackupPoint> copyFromStandby(
      int group,
      Predicate<String> sites,
      Path directory,
      boolean mustBeCurrent,
      Consumer<String> problems)
      throws IOException, InterruptedException {
    String ask = "{\"sites\": true, \"copy\": true, \"stale\": %b}".formatted(!mustBeCurrent);
    for (NodeAddress node : standbys.keepersOf(sites, sources.map(), mustBeCurrent)) {
      try {
        return Optional.of(copy(group, Sources.addressOf(node), ask, directory));
      } catch (NodeFailure e) {
        Files.deleteIfExists(directory.resolve(GroupFile.nameOf(group)));
        problems.accept("n" + node.getNumber() + ", of its standby: " + e.getMessage());
        if (e.isAbsence() && mustBeCurrent) {
          standbys.noteSilence(node);
        }
      }
    }
    return Optional.empty();
  }

  private BackupPoint copyFromReplica(int group, Path directory)
      throws IOException, InterruptedException, Unreached {
    // The nodes of earlier releases, which have no sites, would refuse the field.
    String ask = sources.map().getRevision() == 0 ? "{}" : "{\"sites\": true}";
    List<NodeAddress> failed = List.of();
    Instant deadline = Instant.MAX;
    while (true) {
      List<NodeAddress> nodes = sources.of(group);
      if (!nodes.isEmpty() && sources.areAbsent(nodes)) {
        throw new Unreached("");
      }
      List<String> problems = new ArrayList<>();
      List<NodeAddress> absent = new ArrayList<>();
      for (NodeAddress node : nodes) {
        try {
          return copy(group, Sources.addressOf(node), ask, directory);
        } catch (NodeFailure e) {
          Files.deleteIfExists(directory.resolve(GroupFile.nameOf(group)));
          sources.noteFailure(node);
          problems.add("n" + node.getNumber() + ": " + e.getMessage());
          if (e.isAbsence()) {
            absent.add(node);
          }
        }
      }
      if (deadline.equals(Instant.MAX) || !failed.containsAll(nodes)) {
        failed = nodes;
        deadline = Instant.now().plus(PATIENCE);
      } else if (Instant.now().isAfter(deadline)) {
        sources.noteAbsence(absent);
        throw new Unreached(String.join(" ", problems));
      }
      Thread.sleep(PAUSE);
      sources.renewMap();
    }
  }

  /** Returns the sites to which the copied groups have given zones, and which that map lacks. */
  List<String> sitesMissingFrom(ClusterMap map) {
    return cededSites.stream()
        .filter(name -> map.getSitesList().stream().noneMatch(it -> it.getName().equals(name)))
        .toList();
  }

  /**
   * Returns a map with the site's groups, or nothing if it has none yet. Only the directory can say
   * the latter, since any node's map may be old.
   */
  Optional<ClusterMap> mapWith(String site) throws IOException, InterruptedException, Unreached {
    Topology current = askDirectory();
    if (current.site(site).isPresent()) {
      return Optional.of(mapAt(site, current));
    } else if (current.plannedSites().stream().noneMatch(it -> it.name().equals(site))) {
      throw new Unreached("The directory does not know it. Start its nodes.");
    }
    return Optional.empty();
  }

  /** The directory answers a change that changes nothing with its map, in every release. */
  private Topology askDirectory() throws IOException, InterruptedException, Unreached {
    try (DirectoryClient directory = directory()) {
      return directory.propose(Proposal.of(new MapChange.Undrain(List.of())).asDryRun()).map();
    } catch (ClusterException _) {
      throw new Unreached("The map lacks it, and the directory does not answer.");
    }
  }

  private ClusterMap mapAt(String site, Topology current) throws InterruptedException, Unreached {
    ClusterMap.Builder nodes = ClusterMap.newBuilder();
    current.replicasOf(current.site(site).orElseThrow().firstGroup()).stream()
        .flatMap(node -> current.find(node).stream())
        .map(Member::address)
        .forEach(
            it -> nodes.addNodes(NodeAddress.newBuilder().setHost(it.host()).setPort(it.port())));
    ClusterMap map;
    try {
      map = sources.mapAfter(nodes.build());
    } catch (CommandException e) {
      throw new Unreached("Its nodes gave no map: " + e.getMessage());
    }
    if (sitesMissingFrom(map).contains(site)) {
      throw new Unreached("Its nodes have yet to hear of their groups.");
    }
    return map;
  }

  DirectoryClient directory() {
    return new DirectoryClient(sources.addresses(), credentials, PATIENCE);
  }

  private BackupPoint copy(int group, Address node, String ask, Path directory)
      throws IOException, InterruptedException, NodeFailure {
    try (GroupFile file = new GroupFile(directory, group);
        SourceConnection source = new SourceConnection(node, credentials, silence)) {
      Instant askedAt = Instant.now();
      JsonNode begun =
          Json.MAPPER.readTree(
              source
                  .post(
                      "/v1/node/backup/" + group,
                      ask,
                      status -> sources.isBalanced() && status == 503)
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
          if (begun.path("age_ms").asLong(0) > 0) {
            standbys.noteDate(group, askedAt.minusMillis(begun.path("age_ms").asLong()));
          }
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
