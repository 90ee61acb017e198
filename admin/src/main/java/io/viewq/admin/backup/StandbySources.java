package io.viewq.admin.backup;

import io.viewq.api.backend.StandbyHealth;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.NodeAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/**
 * The standbys that a backup may read groups from, and how old what they have given is. Several
 * threads may use it.
 */
final class StandbySources {
  private final List<StandbyHealth> standbys;
  private final Instant began;

  /** The groups that have come from copies that were behind, with when each was last complete. */
  private final Map<Integer, Instant> dates = new ConcurrentSkipListMap<>();

  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();

  StandbySources(List<StandbyHealth> standbys, Instant began) {
    this.began = began;
    this.standbys = standbys;
  }

  /** Returns the keepers of those sites' standbys that have answered, the best of each first. */
  List<NodeAddress> keepersOf(Predicate<String> sites, ClusterMap map, boolean mustBeCurrent) {
    return standbys.stream()
        .filter(standby -> sites.test(standby.site()))
        .flatMap(standby -> standby.keepers().stream())
        .filter(keeper -> keeper.state() != StandbyHealth.State.UNKNOWN)
        .filter(keeper -> !mustBeCurrent || keeper.state() == StandbyHealth.State.CURRENT)
        .flatMap(
            keeper ->
                map.getNodesList().stream()
                    .filter(it -> keeper.node().equals("n" + it.getNumber())))
        .filter(node -> !mustBeCurrent || !silent.contains(node.getNumber()))
        .toList();
  }

  /** The other groups do not wait for that keeper, unless it is their last resort. */
  void noteSilence(NodeAddress keeper) {
    silent.add(keeper.getNumber());
  }

  void noteDate(int group, Instant completeAt) {
    Instant date = completeAt.truncatedTo(ChronoUnit.SECONDS);
    if (date.isBefore(began)) {
      dates.put(group, date);
    }
  }

  /** Returns a live view of the date of each group that is older than the backup. */
  Map<Integer, Instant> dates() {
    return Collections.unmodifiableMap(dates);
  }
}
