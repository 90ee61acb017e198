package io.viewq.admin.map;

import io.viewq.admin.connect.DirectoryClient;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.Adoption;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Revocations;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.node.directory.MapSeed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The maps under {@code --cluster}. Commands record each revocation, site and split there, so these
 * may know what all the nodes that take part in a recovery have forgotten.
 */
public record FiledMaps(List<Topology> maps) {
  /** Reads them, and warns of those that cannot be read. */
  public static FiledMaps of(Optional<Path> directory, String clusterId, Consumer<String> warn)
      throws IOException {
    Map<Long, Topology> byVersion = new TreeMap<>();
    for (Path files : directory.stream().toList()) {
      for (NodeId node : ClusterDirectory.nodesIn(files)) {
        try {
          new MapSeed(files.resolve(node.toString()), clusterId)
              .read()
              .ifPresent(map -> byVersion.put(map.version(), map));
        } catch (ConfigException e) {
          warn.accept(String.valueOf(e.getMessage()));
        }
      }
    }
    return new FiledMaps(List.copyOf(byVersion.values()));
  }

  public boolean knowMoreThan(Topology present) {
    return maps.stream().anyMatch(filed -> knowsMore(filed, present));
  }

  /** Says what they have that the directory lacks, and does not take from files. */
  public Optional<String> describeDisputed(Topology present) {
    List<String> grants =
        maps.stream()
            .map(filed -> new Adoption(present, filed))
            .filter(adoption -> !adoption.isUncontested())
            .flatMap(adoption -> adoption.unknown().describe().stream())
            .distinct()
            .toList();
    return Optional.of(
            "the maps under --cluster have %s, but the cluster has gone on without that. Unless it was discarded, its nodes may be serving the same zones: stop them, or bring them back and see 'viewq status'"
                .formatted(String.join(", ", grants)))
        .filter(_ -> !grants.isEmpty());
  }

  /**
   * Leaves them with the nodes of a directory that is about to be recovered, so that it begins with
   * them. Groups that were recovered earlier do not wait for {@link #remind}.
   */
  public void leaveForRecovery(DirectoryClient directory, Topology present) {
    List<Address> keepers =
        present.directoryReplicas().stream()
            .flatMap(node -> present.find(node).stream())
            .map(Member::address)
            .toList();
    for (Topology filed : maps) {
      if (knowsMore(filed, present)) {
        MapChange reminder = new MapChange.Remind(reminderOf(filed, present));
        directory.leaveWith(keepers, Proposal.of(reminder));
      }
    }
  }

  /** Gives the directory what that map of it lacks, and returns the map that has it. */
  public Topology remind(DirectoryClient directory, Topology present)
      throws IOException, InterruptedException {
    Topology map = present;
    for (Topology filed : maps.reversed()) {
      if (knowsMore(filed, map)) {
        map = directory.propose(Proposal.of(new MapChange.Remind(reminderOf(filed, map)))).map();
      }
    }
    return map;
  }

  /** Old files are no word to take zones from a group that has served them since. */
  private static Topology reminderOf(Topology filed, Topology present) {
    Adoption adoption = new Adoption(present, filed);
    return (adoption.isUncontested() ? filed : adoption.undisputedPart())
        .withRevoked(lostRevocations(filed, present));
  }

  private static boolean knowsMore(Topology filed, Topology present) {
    return new Adoption(present, reminderOf(filed, present)).isDue()
        || !lostRevocations(filed, present).isEmpty();
  }

  private static List<String> lostRevocations(Topology filed, Topology present) {
    return Revocations.missingFrom(present.revoked(), filed.revoked());
  }
}
