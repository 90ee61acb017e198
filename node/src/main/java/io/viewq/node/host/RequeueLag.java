package io.viewq.node.host;

import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.SiteNodes;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.service.Lag;
import io.viewq.service.holders.HolderWaits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Says how long ago a lease of one group must have ended for its task to be requeued. */
final class RequeueLag implements Supplier<Lag> {
  private final int group;
  private final HolderWaits holders;
  private final Supplier<Topology> maps;
  private final Clock clock;
  private long version = -1;
  private @Nullable SiteNodes near;
  private final List<Integer> ancestors = new ArrayList<>();

  /** Nodes count a holder's wait under an ancestor until their maps show that a split is over. */
  private long ancestorsCountUntilMillis = Long.MAX_VALUE;

  /** A node that fell silent while the group was on its way to a site never reports to that. */
  private long allSitesCountUntilMillis = Long.MIN_VALUE;

  RequeueLag(int group, HolderWaits holders, Supplier<Topology> maps, Clock clock) {
    this.group = group;
    this.holders = holders;
    this.maps = maps;
    this.clock = clock;
    follow(maps.get());
  }

  @Override
  public Lag get() {
    Topology map = maps.get();
    if (map.version() != version) {
      follow(map);
    }
    Lag lag = lagOf(group);
    if (clock.monotonicMillis() < ancestorsCountUntilMillis) {
      for (int ancestor : ancestors) {
        lag = lag.and(lagOf(ancestor));
      }
    }
    return lag;
  }

  /**
   * Another site's failures must not hold up this one's requeues, though its nodes are neighbours.
   * But a group that is on its way to a site has its holders in both.
   */
  private void follow(Topology map) {
    version = map.version();
    SiteNodes site = new SiteNodes(map.placeOf(group), maps);
    near =
        !map.siteOf(group).isEmpty() && map.replicasOf(group).stream().allMatch(site) ? site : null;
    ancestors.clear();
    for (Optional<GroupSplit> split = map.splitOf(group);
        split.isPresent();
        split = map.splitOf(ancestors.getLast())) {
      ancestors.add(split.get().parent());
    }
    long soonMillis = clock.monotonicMillis() + HolderWaits.SILENCE_MILLIS;
    ancestorsCountUntilMillis =
        ancestors.isEmpty() || !map.showsFounded(group)
            ? Long.MAX_VALUE
            : Math.min(ancestorsCountUntilMillis, soonMillis);
    allSitesCountUntilMillis =
        near == null ? Long.MAX_VALUE : Math.min(allSitesCountUntilMillis, soonMillis);
  }

  private Lag lagOf(int number) {
    return near == null || clock.monotonicMillis() < allSitesCountUntilMillis
        ? holders.requeueLag(number)
        : holders.requeueLag(number, near);
  }
}
