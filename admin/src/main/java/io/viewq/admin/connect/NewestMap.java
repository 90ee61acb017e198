package io.viewq.admin.connect;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toCollection;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.client.IoThreads;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.wire.ClusterMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * Checks one node's map against those of the others in it. No node can vouch for its own: one that
 * was removed while it was dead never hears of that.
 */
final class NewestMap {
  /** With the first node they make nine, whatever the size of the cluster. */
  private static final int WITNESSES = 8;

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private NewestMap() {}

  /** Returns the newest map that a member has, and warns if the first node's would mislead. */
  static ClusterMap from(ClusterMap first, Credentials credentials, Consumer<String> warn)
      throws InterruptedException {
    List<String> witnesses = witnessesIn(first);
    int majority = (witnesses.size() + 1) / 2 + 1;
    List<ClusterMap> maps = gather(first, witnesses, majority, credentials);
    ClusterMap newest =
        newestOf(maps)
            .orElseThrow(
                () ->
                    new CommandException(
                        ExitCode.UNAVAILABLE,
                        "n%d is new or has been removed, so it does not know the cluster; name another node with --nodes"
                            .formatted(first.getNode())));
    if (newest.getVersion() >= first.getVersion() && !lists(newest, first.getNode())) {
      warn.accept(
          "n%d is not in the cluster's map, so n%d was asked instead. If n%1$d was removed, stop it."
              .formatted(first.getNode(), newest.getNode()));
    } else if (maps.size() < majority) {
      warn.accept(
          "too few nodes answered to confirm that n%d's map of the cluster is current"
              .formatted(newest.getNode()));
    }
    return newest;
  }

  private static List<String> witnessesIn(ClusterMap map) {
    List<String> others =
        map.getNodesList().stream()
            .filter(node -> node.getNumber() != map.getNode())
            .map(node -> new Address(node.getHost(), node.getPort()).toString())
            .collect(toCollection(ArrayList::new));
    Collections.shuffle(others); // The first few might all be in one failed rack.
    return others.subList(0, Math.min(others.size(), WITNESSES));
  }

  /** Stops at a majority, so that a dead node delays no command. */
  private static List<ClusterMap> gather(
      ClusterMap first, List<String> witnesses, int majority, Credentials credentials)
      throws InterruptedException {
    List<ClusterMap> maps = new ArrayList<>(List.of(first));
    BlockingQueue<Optional<ClusterMap>> answers = new LinkedBlockingQueue<>(WITNESSES);
    try (IoThreads thread = new IoThreads(1)) {
      for (String witness : witnesses) {
        ViewqClient client = credentials.javaClient(List.of(witness)).threads(thread).build();
        var _ =
            client
                .describeCluster()
                .deadline(PATIENCE)
                .start()
                .whenComplete((map, _) -> answers.add(Optional.ofNullable(map)));
      }
      for (int owed = witnesses.size();
          owed > 0 && (maps.size() < majority || newestOf(maps).isEmpty());
          owed--) {
        answers.take().ifPresent(maps::add);
      }
    }
    return maps;
  }

  /** A new node has no groups in its map at first, and a removed node's map is never updated. */
  private static Optional<ClusterMap> newestOf(List<ClusterMap> maps) {
    return maps.stream()
        .filter(map -> map.getVersion() > 0 && lists(map, map.getNode()))
        .max(comparingLong(ClusterMap::getVersion));
  }

  private static boolean lists(ClusterMap map, int number) {
    return map.getNodesList().stream().anyMatch(node -> node.getNumber() == number);
  }
}
