package io.viewq.node.balance;

import io.viewq.cluster.topology.Placement;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.loop.Scheduler;
import io.viewq.node.directory.MapSource;
import io.viewq.node.host.Host;
import io.viewq.node.host.HostContext;
import io.viewq.node.host.HostedGroup;
import io.viewq.node.host.NodeSuspicions;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Asks the directory to give a role of this node's groups to a neighbour, at most one in a period,
 * while the node is busy and the neighbour much less so. A node that is not busy sends nothing.
 */
public final class Balancer {
  /**
   * How readily it acts.
   *
   * @param busyRate the writes a second that a node must sequence
   */
  public record Tuning(int periodMillis, double busyRate) {
    public static final Tuning DEFAULT = new Tuning(30_000, 1_000);
  }

  private final Tuning tuning;
  private final NodeId self;
  private final MapSource maps;
  private final Clock clock;
  private final Host host;
  private final BiConsumer<ValidRequest, Caller> router;
  private final Scheduler loop;
  private final Map<Integer, LoadMeter> meters = new HashMap<>();
  private long period;

  public Balancer(
      Tuning tuning,
      HostContext node,
      Host host,
      BiConsumer<ValidRequest, Caller> router,
      Scheduler loop) {
    this.tuning = tuning;
    this.self = node.config().self();
    this.maps = node.directory();
    this.clock = node.clock();
    this.host = host;
    this.router = router;
    this.loop = loop;
  }

  public void start() {
    loop.every(tuning.periodMillis(), this::tick);
  }

  /** It judges by the last period's readings, since those of other nodes' groups take a moment. */
  private void tick() {
    RoleChoice choice = new RoleChoice(maps.map(), self);
    List<Integer> own = choice.groupsOf(self);
    List<Integer> relevant = choice.relevantGroups();
    if (relevant.stream().allMatch(this::isKnownAndInPlace) && wasBusyWith(own)) {
      choice.best(this::loadOf).ifPresent(maps::report);
    }
    period++;
    for (HostedGroup group : host.groups()) {
      if (group.status().ready()) {
        meterOf(group.number()).read(period, clock.monotonicMillis(), group.delivered().position());
      }
    }
    if (own.stream().mapToDouble(group -> meterOf(group).lastRate()).sum() > tuning.busyRate()) {
      relevant.stream().filter(group -> host.group(group) == null).forEach(this::askPositionOf);
    }
  }

  private boolean wasBusyWith(List<Integer> groups) {
    return groups.stream()
        .map(this::loadOf)
        .reduce(Load.NONE, Load::plus)
        .alwaysExceeds(1, Load.steady(tuning.busyRate()));
  }

  /** While a node is down or slow, or groups move, the map does not show who does the work. */
  private boolean isKnownAndInPlace(int group) {
    Placement placement = maps.map().group(group);
    HostedGroup here = host.group(group);
    NodeSuspicions suspicions = host.suspicions();
    return meterOf(group).loadUpTo(period).isPresent()
        && placement.hasArrived()
        && placement.target().stream()
            .filter(suspicions.watched()::contains)
            .noneMatch(node -> suspicions.isSuspected(node) || suspicions.isSlow(node))
        && (here == null || placement.target().getFirst().equals(here.status().sequencer()));
  }

  private Load loadOf(int group) {
    return meterOf(group).loadUpTo(period).orElseThrow();
  }

  private LoadMeter meterOf(int group) {
    return meters.computeIfAbsent(group, _ -> new LoadMeter());
  }

  /** Every read is answered with its position. */
  private void askPositionOf(int group) {
    Search.Builder search =
        Search.newBuilder().setSought(Sought.ALL_QUEUES).setLimit(1).setGroup(group);
    router.accept(
        ValidRequest.ofNode(Request.newBuilder().setSearch(search).build()),
        new Reading(group, period));
  }

  private final class Reading implements Caller {
    private final int group;
    private final long askedIn;

    Reading(int group, long askedIn) {
      this.group = group;
      this.askedIn = askedIn;
    }

    @Override
    public void reply(Reply reply) {
      if (reply.hasFound()) {
        loop.execute(
            () -> meterOf(group).read(askedIn, clock.monotonicMillis(), reply.getPosition()));
      }
    }

    @Override
    public boolean isGone() {
      return false;
    }
  }
}
