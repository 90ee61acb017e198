package io.viewq.server.host;

import io.viewq.dispatch.holders.HolderWaits;
import io.viewq.group.Clock;
import io.viewq.server.topology.GroupSplit;
import io.viewq.server.topology.SiteNodes;
import io.viewq.server.topology.Topology;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Says how long ago a lease of one group must have ended for its task to be requeued. */
final class RequeueLag implements LongSupplier {
  private final int group;
  private final HolderWaits holders;
  private final Supplier<Topology> maps;
  private final Clock clock;
  private long version = -1;
  private @Nullable SiteNodes near;
  private int parent;

  /** Nodes count a holder's wait under the parent until their maps show that a split is over. */
  private long parentCountsUntilMillis = Long.MIN_VALUE;

  RequeueLag(int group, HolderWaits holders, Supplier<Topology> maps, Clock clock) {
    this.group = group;
    this.holders = holders;
    this.maps = maps;
    this.clock = clock;
    follow(maps.get());
  }

  @Override
  public long getAsLong() {
    Topology map = maps.get();
    if (map.version() != version) {
      follow(map);
    }
    return clock.monotonicMillis() < parentCountsUntilMillis
        ? Math.max(lagOf(group), lagOf(parent))
        : lagOf(group);
  }

  /**
   * Another site's failures must not hold up this one's requeues, though its nodes are neighbours.
   * But a group that is on its way to a site has its holders in both.
   */
  private void follow(Topology map) {
    version = map.version();
    SiteNodes site = new SiteNodes(map.siteOf(group), maps);
    near =
        !map.siteOf(group).isEmpty() && map.replicasOf(group).stream().allMatch(site) ? site : null;
    parent = map.splitOf(group).map(GroupSplit::parent).orElse(group);
    parentCountsUntilMillis =
        parent != group && !map.showsFounded(group)
            ? Long.MAX_VALUE
            : Math.min(
                parentCountsUntilMillis, clock.monotonicMillis() + HolderWaits.SILENCE_MILLIS);
  }

  private long lagOf(int number) {
    return near == null ? holders.requeueLagMillis(number) : holders.requeueLagMillis(number, near);
  }
}
