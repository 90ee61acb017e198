package io.viewq.simulator.check;

import io.viewq.group.Checkpoint;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.DiskHarmed;
import io.viewq.simulator.observe.Observation.Logged;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.Synced;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Observation.ViewLogged;
import io.viewq.simulator.observe.ReplicaId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Promise 6: nothing is delivered, and so nothing acknowledged, before a majority has synced it.
 * That the syncs are honest shows after power cuts, when {@link TotalOrderChecker} misses nothing.
 */
final class DurabilityChecker extends Checker {
  private record Slot(ReplicaId replica, long index) {}

  private record Entry(int group, long index, int hash) {
    static Entry of(Logged logged) {
      return new Entry(logged.replica().group(), logged.index(), logged.hash());
    }
  }

  private final Map<Slot, Entry> logged = new HashMap<>();
  private final Map<Entry, Set<NodeId>> syncedBy = new HashMap<>();
  private final Map<Entry, Lineup> releases = new HashMap<>();
  private final Map<NodeId, Long> disks = new HashMap<>();
  private final Set<Long> harmedDisks = new HashSet<>();

  DurabilityChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Started started -> checkDisk(started.replica().node(), started.incarnation().disk());
      case DiskHarmed(var node) -> harmedDisks.add(disks.get(node));
      case Logged entry -> logged.put(new Slot(entry.replica(), entry.index()), Entry.of(entry));
      case ViewLogged(var replica, var view) when view.cause() == View.Cause.RELEASED ->
          releases.put(logged.get(new Slot(replica, view.index())), view.lineup());
      case Synced(var entry) ->
          syncedBy
              .computeIfAbsent(Entry.of(entry), _ -> new TreeSet<>())
              .add(entry.replica().node());
      case Delivered delivered -> check(delivered.replica(), delivered.after());
      case ViewDelivered delivered -> check(delivered.replica(), delivered.after());
      default -> {}
    }
  }

  /** The others would rebuild such a node, and so hide the loss until it struck a majority. */
  private void checkDisk(NodeId node, long disk) {
    Long before = disks.put(node, disk);
    require(
        before == null || before == disk || harmedDisks.contains(before),
        "a node lost its data although its disk was sound",
        node);
  }

  private void check(ReplicaId replica, Checkpoint after) {
    if (history.isNews(replica, after)) {
      Entry entry = logged.get(new Slot(replica, after.index()));
      Set<NodeId> holders = syncedBy.getOrDefault(entry, Set.of());
      View view = after.view().orElseThrow();
      boolean addsSeat = view.index() == after.index() && view.cause() == View.Cause.SEATED;
      require(
          isMajority(holders, view.lineup())
              || (addsSeat
                  && isMajority(
                      holders, history.head(replica.group()).view().orElseThrow().lineup()))
              || isCarriedAlong(replica.group(), after.index(), holders),
          "an entry was delivered before a majority had synced it",
          replica,
          after,
          holders);
    }
  }

  /** A later view that releases a seat needs a smaller majority, and makes all before it stable. */
  private boolean isCarriedAlong(int group, long index, Set<NodeId> holders) {
    return releases.entrySet().stream()
        .filter(release -> release.getKey().group == group && release.getKey().index > index)
        .anyMatch(
            release ->
                isMajority(holders, release.getValue())
                    && isMajority(
                        syncedBy.getOrDefault(release.getKey(), Set.of()), release.getValue()));
  }

  private static boolean isMajority(Set<NodeId> nodes, Lineup lineup) {
    return 2 * nodes.stream().filter(lineup::seats).count() > lineup.replicas().size();
  }
}
