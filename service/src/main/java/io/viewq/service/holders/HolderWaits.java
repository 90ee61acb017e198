package io.viewq.service.holders;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.WaitReports;
import io.viewq.group.detector.Waits;
import io.viewq.protocol.ZoneTable;
import io.viewq.service.Lag;
import io.viewq.state.tasks.RequeuesDue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows for how long a holder's {@code complete}, {@code requeue} or {@code extend} may have been
 * waiting, on this node or on any other. A sequencer requeues only the leases that ended before
 * that, so a holder that asked in time keeps its task.
 *
 * <p>Nodes report what they have <i>finished</i>: each heartbeat says that all such commands up to
 * some age are decided. So a thread that stalls, or a node that freezes, holds requeues back by
 * doing nothing, and no place that delays a request has to announce it.
 *
 * <p>A node has one. Any thread may call it.
 */
public final class HolderWaits implements WaitReports {
  /** After a refusal, allows five seconds for the next try to come, and five for its answer. */
  public static final long RETRY_MILLIS = 10_000;

  /** A silent node's clients get this long to give up on it, and to be answered by another. */
  public static final long SILENCE_MILLIS = 15_000;

  /** A node that is not heard for this long may have made its clients give up. */
  public static final long GAP_MILLIS = 1_000;

  /** A node that sends no heartbeats here may tell of waits only once they are this long. */
  private static final int NOTABLE_MILLIS = 150;

  /** Every requeue waits this long, for such news to arrive and for the clocks' error. */
  private static final long MARGIN_MILLIS = 300;

  /** Longer than a silence counts, or than a retry can lie behind a waiting claim. */
  private static final long REFUSALS_KEPT_MILLIS = 60_000;

  private static final int ANY_GROUP = -1;

  /** Refusals in further zones count for their whole groups. */
  private static final int MOST_REFUSED_ZONES = 64;

  private record Refusal(NodeId node, int key) {}

  /** The nodes whose waits are gathered in one report. */
  public enum Scope {
    CLUSTER,
    /** This node's. */
    SITE
  }

  private final Clock clock;
  private final Supplier<ZoneTable> zones;
  private final List<HolderCommands> intakes = new CopyOnWriteArrayList<>();

  /** When a holder's command was last refused here, by {@link #keyOf} or by group. */
  private final Map<Integer, Long> refusedMillis = new ConcurrentHashMap<>();

  /** The same, for {@link #refusedWithLeasesKept}. */
  private final Map<Integer, Long> leasesKeptMillis = new ConcurrentHashMap<>();

  private volatile long crowdedUntilMillis = Long.MIN_VALUE;

  /** When heartbeats last told of each. */
  private final Map<Refusal, Long> refusalsHeardMillis = new ConcurrentHashMap<>();

  /** From heartbeats, by node. */
  private final Reports<NodeId> reports = new Reports<>();

  /** From nodes that pass requests on to this one, which need not be the sequencer's neighbours. */
  private final Reports<Object> relayed = new Reports<>();

  /** Of all nodes, including those that this one never hears from. */
  private final Reports<Scope> gathered = new Reports<>();

  public HolderWaits(Clock clock, Supplier<ZoneTable> zones) {
    this.clock = clock;
    this.zones = zones;
  }

  /** Adds a thread that reads requests. It must report its progress from now on. */
  public HolderCommands newIntake() {
    HolderCommands intake = new HolderCommands(this, clock);
    intakes.add(intake);
    return intake;
  }

  /** Returns how long ago a lease of the group must have ended for its task to be requeued. */
  public Lag requeueLag(int group) {
    return requeueLag(group, Scope.CLUSTER, _ -> true);
  }

  /** The same for a site's group. Other sites' nodes count only over their relay links. */
  public Lag requeueLag(int group, Predicate<NodeId> isOfSite) {
    return requeueLag(group, Scope.SITE, isOfSite);
  }

  private Lag requeueLag(int group, Scope scope, Predicate<NodeId> counts) {
    long nowMillis = clock.monotonicMillis();
    long waitMillis =
        Math.max(
            reports.millisOf(group, counts, nowMillis),
            gathered.millisOf(group, scope::equals, nowMillis));
    Map<Integer, Long> zoneMillis = new HashMap<>();
    reports.addPartsOf(group, counts, nowMillis, zoneMillis);
    gathered.addPartsOf(group, scope::equals, nowMillis, zoneMillis);

    Map<Integer, Long> refusedAgoMillis = new HashMap<>();
    refusalsHeardMillis.forEach(
        (refusal, millis) -> {
          int key = refusal.key() == ANY_GROUP ? group : refusal.key();
          if (Waits.groupOf(key) == group && counts.test(refusal.node())) {
            refusedAgoMillis.merge(key, nowMillis - millis, Math::min);
            if (key != group) {
              zoneMillis.putIfAbsent(Waits.partOf(key), 0L);
            }
          }
        });
    long anyAgoMillis = refusedAgoMillis.getOrDefault(group, Long.MAX_VALUE);
    zoneMillis.replaceAll(
        (hash, millis) -> {
          long agoMillis = refusedAgoMillis.getOrDefault(Waits.keyOf(group, hash), Long.MAX_VALUE);
          return lagMillis(Math.max(millis, waitMillis), Math.min(agoMillis, anyAgoMillis));
        });
    return new Lag(lagMillis(waitMillis, anyAgoMillis), zoneMillis);
  }

  /**
   * What began to wait just after a refusal may be the retry, whose lease can have ended earlier.
   */
  private static long lagMillis(long waitMillis, long refusedAgoMillis) {
    boolean mayBeRetry = refusedAgoMillis <= waitMillis;
    return Math.max(waitMillis, mayBeRetry ? Waits.UNBOUNDED_MILLIS : 0) + MARGIN_MILLIS;
  }

  @Override
  public Waits own() {
    return ofClients().and(relayed.all(clock.monotonicMillis()));
  }

  @Override
  public void heard(NodeId node, long process, Waits waits) {
    long nowMillis = clock.monotonicMillis();
    refusalsHeardMillis.values().removeIf(millis -> nowMillis - millis > REFUSALS_KEPT_MILLIS);
    if (waits.anyMillis() == Waits.UNBOUNDED_MILLIS) {
      refusalsHeardMillis.put(new Refusal(node, ANY_GROUP), nowMillis);
    }
    waits
        .groupMillis()
        .forEach(
            (key, millis) -> {
              if (millis == Waits.UNBOUNDED_MILLIS) {
                refusalsHeardMillis.put(new Refusal(node, key), nowMillis);
              }
            });
    reports.add(node, process, waits, nowMillis);
  }

  /** The gathered waits still cover the node. One that was in trouble is not excused. */
  @Override
  public void parted(NodeId node) {
    reports.endUnlessLate(node, clock.monotonicMillis());
  }

  /**
   * Takes what {@link #ofClients} gave on a node that passes requests on to this one. Unless it is
   * the last report, that node counts as silent until the next.
   */
  public void heardOverRelay(Object link, Waits waits, boolean isLast) {
    relayed.add(link, 0, waits, clock.monotonicMillis());
    if (isLast) {
      relayed.end(link);
    }
  }

  /** Takes the longest waits of all the nodes in a scope, as of now. */
  public void heardOfAll(Scope scope, Waits waits) {
    gathered.add(scope, 0, waits, clock.monotonicMillis());
  }

  /** Whether waits are too long for the margin that every requeue has. */
  public static boolean isNotable(Waits waits) {
    return waits.anyMillis() >= NOTABLE_MILLIS || !waits.groupMillis().isEmpty();
  }

  /** Returns the waits of this node's own clients. */
  public Waits ofClients() {
    long nowMillis = clock.monotonicMillis();
    // Intakes first: a command is noted as refused before it leaves its intake.
    Waits all = Waits.NONE;
    long heldUpMillis = 0;
    for (HolderCommands intake : intakes) {
      all = all.and(intake.waitsAt(nowMillis));
      heldUpMillis += intake.heldUpMillis(); // A new connection passes through several threads.
    }
    all = all.after(heldUpMillis + (nowMillis < crowdedUntilMillis ? SILENCE_MILLIS : 0));
    // A holder's first try may have gone to any node, at any time, so its age is unknown.
    return all.and(waitsAfter(refusedMillis, Waits.UNBOUNDED_MILLIS, nowMillis))
        .and(waitsAfter(leasesKeptMillis, (int) RETRY_MILLIS, nowMillis));
  }

  /** Gives that wait to each group or zone with a recent refusal, and forgets the others. */
  private static Waits waitsAfter(Map<Integer, Long> refusals, int waitMillis, long nowMillis) {
    if (refusals.isEmpty()) {
      return Waits.NONE;
    }
    Map<Integer, Integer> refused = new HashMap<>();
    refusals.forEach(
        (key, millis) -> {
          if (nowMillis - millis < RETRY_MILLIS) {
            refused.put(key, waitMillis);
          } else {
            refusals.remove(key, millis);
          }
        });
    return new Waits(refused.getOrDefault(ANY_GROUP, 0), refused);
  }

  /**
   * Notes a refusal of a holder whose leases had not ended. An {@code extend} may yet shorten one,
   * so the leases that end from now on must wait for its next try.
   */
  void refusedWithLeasesKept(String zone) {
    note(zone, leasesKeptMillis);
  }

  /** Notes that what may be a holder's command must be sent again. Its zone may be unknown. */
  public void refused(@Nullable String zone) {
    if (zone == null) {
      refusedMillis.put(ANY_GROUP, clock.monotonicMillis());
    } else {
      note(zone, refusedMillis);
    }
  }

  private void note(String zone, Map<Integer, Long> refusals) {
    int key = refusals.size() < MOST_REFUSED_ZONES ? keyOf(zone) : groupOf(zone);
    refusals.put(key, clock.monotonicMillis());
  }

  /**
   * Notes that a connection was closed after it had had time to show a token. Were it a holder's,
   * that gets as long to come again as after a node's failure. So strangers cannot stop requeues.
   */
  public void crowdedOut() {
    crowdedUntilMillis = clock.monotonicMillis() + SILENCE_MILLIS;
  }

  /** Returns the narrowest key in {@link Waits} that covers the zone. */
  int keyOf(String zone) {
    return Waits.keyOf(groupOf(zone), RequeuesDue.hashOf(zone));
  }

  int groupOf(String zone) {
    return zones.get().groupOf(zone);
  }
}
