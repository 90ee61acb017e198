package io.viewq.node.host;

import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.RosterStatus;
import io.viewq.group.Status;
import io.viewq.group.View;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in moving groups. It tells the replicas what the map says, tells the directory
 * what they have done, and keeps the node linked to just those with whom they need to talk. Its
 * methods are for the ordering thread, unless they say otherwise.
 */
final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);

  /** How often the host calls {@link #tick}. */
  static final int PERIOD_MILLIS = 200;

  /** A resting node checks at one of so many ticks. A new map is still followed at once. */
  private static final int RESTING_TICKS = 3;

  /** A link outlasts its use by this much, so that the other end has stopped needing it too. */
  private static final int PARTING_MILLIS = 3_000;

  private final HostContext node;
  private final OrderingThread ordering;
  private final DetectorThread detector;
  private final RunningReplicas running;
  // What the disk holds of groups that have not started. Each runs, named by the map or not, until
  // it has departed. A group that was split off may have to wait for a map that knows of it.
  private final Set<Integer> stored;
  private final Map<NodeId, Long> lastNeededMillis = new TreeMap<>();
  private final ArrivalWatch arrivals;
  private final BackupLoans loans;
  private final ForgottenForks forgottenForks;
  private final Fencing fencing;
  private Topology map;
  private long ticks;
  private volatile Optional<String> arrivalObstacle = Optional.empty();
  private List<Integer> assigned = List.of();
  private List<Integer> adopted = List.of();
  private Set<NodeId> needed = Set.of();
  private long linkedMapVersion;

  /** Starts the replicas that the map names, and any others that the disk holds. */
  Mover(
      HostContext node, OrderingThread ordering, DetectorThread detector, RunningReplicas running) {
    this.node = node;
    this.ordering = ordering;
    this.detector = detector;
    this.running = running;
    this.stored = node.storage().recoveredGroups();
    running.copies().recover();
    stored.removeIf(running::isReserved);
    this.arrivals = new ArrivalWatch(node.self(), this::trusts);
    this.map = node.directory().map();
    this.loans = new BackupLoans(node, running, this::startStored);
    this.forgottenForks = new ForgottenForks(node, running, this::startStored);
    this.fencing = new Fencing(node, ordering, running);
    running.splitter().onForked(this::startStored);
    running.copies().handOverTo(this::startStored, () -> arrivalObstacle.isEmpty());
    follow(map);
  }

  BackupLoans loans() {
    return loans;
  }

  private void startStored(int group) {
    stored.add(group);
    check();
  }

  /** Takes a map that is on this node's disk. */
  void follow(Topology saved) {
    map = saved;
    assigned = map.groupsOf(node.self());
    adopted =
        map.dataGroups().filter(it -> !saved.group(it).secondOwners().isEmpty()).boxed().toList();
    start(this::seatsThisNode);
    ordering
        .replicas()
        .forEach(host -> host.assign(map.group(host.group()), map.showsFounded(host.group())));
    if (map.find(node.self()).isEmpty()) {
      // A removed node hears of no later map, so a replica must not wait for one.
      ordering.replicas().forEach(host -> host.touch().dismiss());
    }
    running.copies().follow(map);
    check();
  }

  void tick() {
    if (++ticks % RESTING_TICKS == 0 || !ordering.isResting()) {
      check();
    }
  }

  private void check() {
    start(this::seatsThisNode);
    if (mayTakeArrivals()) {
      start(_ -> true);
    }
    fencing.check(map);
    running.splitter().check(map);
    running.groups().forEach(forgottenForks::report);
    loans.endUnasked();
    Set<NodeId> peers = new TreeSet<>();
    for (ReplicaHost host : List.copyOf(ordering.replicas())) {
      if (fencing.isStopping(host.group())) {
        continue;
      }
      host.peek().setBackupHolder(loans.holderFor(host.group()));
      RosterStatus status = host.peek().rosterStatus();
      if (status.departed()) {
        running.copies().evict(host);
      } else if (isOfFormerFounders(host, status)) {
        node.founded().withdraw(host.group());
        running.evict(host);
      } else {
        guardFounding(host);
        peers.addAll(status.peers());
        report(host, status.lineup());
        reportStall(host);
        reportYield(host);
      }
    }
    peers.addAll(neighboursInUnsavedMap());
    link(peers);
  }

  /**
   * Whether the replica began before the directory changed the founders. The directory never
   * records that founding, so the replica has delivered nothing, and must make way for the new one.
   */
  private boolean isOfFormerFounders(ReplicaHost host, RosterStatus status) {
    Placement group = map.group(host.group());
    return group.hasOtherFounders()
        && !node.founded().forbidsFounding(host.group())
        && host.peek().delivered().view().filter(View::founded).isEmpty()
        && !(seatsThisNode(host.group()) && group.replicas().containsAll(status.peers()));
  }

  /** Starts the stored groups and those assigned ones, each parent before its children. */
  private void start(Predicate<Integer> isWanted) {
    forgottenForks.sortOut(stored, map);
    Set<Integer> due = new TreeSet<>(stored);
    due.removeIf(group -> !map.hasGroup(group));
    // Until a split is decided, the map only guesses where its child will be.
    due.removeIf(group -> map.splitOf(group).filter(split -> !split.isDecided()).isPresent());
    for (Integer group : assigned) {
      if (running.group(group) == null && isWanted.test(group)) {
        due.add(group);
      }
    }
    due.removeIf(group -> forgottenForks.holdsBack(group, map));
    running.start(
        List.copyOf(due),
        map,
        group ->
            stored.remove(group)
                || (!running.splitter().awaitsFork(map, group)
                    && !running.copies().mayYetFork(map, group)));
  }

  /**
   * Others act on a map that this node may be unable to save. Without a link they would suspect it,
   * and pass it no requests for any of its groups.
   */
  private List<NodeId> neighboursInUnsavedMap() {
    Topology newest = node.directory().map();
    return newest.version() > map.version() ? newest.neighboursOf(node.self()) : List.of();
  }

  private boolean seatsThisNode(int group) {
    return map.replicasOf(group).contains(node.self());
  }

  /** Says why groups that should move here are waiting, if they are. For any thread. */
  Optional<String> arrivalObstacle() {
    return arrivalObstacle;
  }

  private boolean mayTakeArrivals() {
    Optional<String> obstacle =
        assigned.stream().allMatch(this::seatsThisNode)
            ? Optional.empty()
            : node.arrivalObstacle().or(this::lackOfData);
    if (arrivalObstacle.isEmpty()) {
      obstacle.ifPresent(LOG::warn);
    }
    arrivalObstacle = obstacle;
    return obstacle.isEmpty();
  }

  /**
   * A node that lacks the data of its seats may be on a wrong path. What moved there would be
   * deleted at its source, and then be missing on the right path.
   */
  private Optional<String> lackOfData() {
    List<Integer> lacking =
        ordering.replicas().stream()
            .filter(host -> seatsThisNode(host.group()) && host.peek().logEnd().isEmpty())
            .map(ReplicaHost::group)
            .filter(this::shouldHaveData)
            .toList();
    return lacking.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s takes no further replica until it has the data of its groups %s"
                .formatted(node.self(), lacking));
  }

  /**
   * A node that a restore left out is mended in an empty directory, which would part it from any
   * only copy that had moved here. With more replicas, the others send such a group again.
   */
  private boolean shouldHaveData(int group) {
    return map.showsFounded(group)
        || node.founded().forbidsFounding(group)
        || (node.cluster().isRestored() && node.cluster().replicas() == 1);
  }

  private void guardFounding(ReplicaHost host) {
    if (node.directory().forbidsFounding(host.group())) {
      var _ = node.founded().add(host.group()); // The caller may be down at the next start.
    }
    if (map.showsFounded(host.group()) || node.founded().forbidsFounding(host.group())) {
      host.peek().forbidFounding();
    }
    boolean hasData = host.peek().logEnd().isPresent();
    host.peek()
        .deferFounding(
            node.founded()
                .obstacle()
                .or(() -> hasData ? Optional.empty() : Splitter.foundingAwaits(map, host.group()))
                .or(() -> node.directory().foundingAwaits(host.group(), map, hasData)));
  }

  private void link(Set<NodeId> peers) {
    long nowMillis = node.clock().monotonicMillis();
    peers.forEach(peer -> lastNeededMillis.put(peer, nowMillis));
    boolean hasParted =
        lastNeededMillis.values().removeIf(millis -> nowMillis - millis > PARTING_MILLIS);
    if (hasParted || !peers.equals(needed)) {
      needed = peers;
      ordering.setNeighbours(new TreeSet<>(lastNeededMillis.keySet()), needed);
      tellDetector();
    } else if (linkedMapVersion != map.version()) {
      tellDetector(); // A group can name a new peer before the map gives its site.
    }
  }

  private void tellDetector() {
    linkedMapVersion = map.version();
    Set<NodeId> neighbours = new TreeSet<>(lastNeededMillis.keySet());
    Map<NodeId, String> otherSites = new TreeMap<>();
    neighbours.forEach(peer -> otherSites.put(peer, siteOf(peer)));
    otherSites.values().removeIf(siteOf(node.self())::equals);
    detector.setNeighbours(neighbours, otherSites);
  }

  private String siteOf(NodeId id) {
    return map.find(id).map(Member::site).orElse("");
  }

  /** The sequencer speaks for its group, again and again until the map shows that it was heard. */
  private void report(ReplicaHost host, Lineup lineup) {
    Placement recorded = node.directory().map().group(host.group());
    Status status = host.peek().status();
    // Replicas stop forking a child that the map shows founded, so a majority must have its state.
    boolean hasOwnView =
        host.peek().delivered().view().filter(it -> it.cause() != View.Cause.SPLIT).isPresent();
    boolean isNews =
        lineup.generation() > recorded.assignment().lineup().generation()
            || (status.ready() && hasOwnView && !recorded.founded());
    // Such a group has delivered no view yet, so its sequencer does not have that role.
    boolean leadsFounding =
        node.founded().awaitsDirectory(host.group()) && node.self().equals(status.sequencer());
    if (leadsFounding || (isNews && status.role() == Status.Role.SEQUENCER)) {
      node.directory().report(new MapChange.Moved(host.group(), lineup));
    }
  }

  private void reportYield(ReplicaHost host) {
    List<Integer> heirs =
        adopted.stream().filter(it -> map.group(it).secondOwners().contains(host.group())).toList();
    HostedGroup group = running.group(host.group());
    if (!heirs.isEmpty()
        && host.peek().status().role() == Status.Role.SEQUENCER
        && group != null
        && !group.isSuperseded()
        && group.hasYieldedBy(map)) {
      node.directory().report(new MapChange.Yielded(host.group(), heirs));
    }
  }

  private boolean trusts(NodeId peer) {
    NodeSuspicions suspicions = ordering.suspicions();
    return suspicions.watched().contains(peer) && !suspicions.isSuspected(peer);
  }

  private void reportStall(ReplicaHost host) {
    arrivals
        .check(
            node.directory().map(),
            host.group(),
            /* hasSequencer= */ host.peek().status().sequencer() != null,
            /* hasData= */ host.peek().logEnd().isPresent(),
            host.peek().isGroupBlocked(),
            node.clock().monotonicMillis())
        .ifPresent(node.directory()::report);
  }
}
