package io.viewq.node.relay;

import static java.util.Comparator.comparing;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.KnownZones;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Waits;
import io.viewq.loop.Pauses;
import io.viewq.loop.ReplyBacklog;
import io.viewq.loop.Scheduler;
import io.viewq.loop.SharedBudget;
import io.viewq.node.peer.RelayLinks;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.service.WaitingClaimLimit;
import io.viewq.state.validation.ValidRequest;
import io.viewq.storage.WholeFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each request to this node's replica if that is serving, and otherwise passes it, in one
 * hop, to a node whose replica is. Passing on has its own thread and links, so that clients'
 * traffic never delays the ordering of messages. Any thread may use the public methods.
 */
public final class Router {
  /** A claim whose caller has left stops waiting within this time, and a trip. */
  private static final int SWEEP_MILLIS = 20;

  /** With more routes than this, a replica that has a link is preferred even to the sequencer. */
  private static final int FEW_ROUTES = 32;

  /** How long a request waits for the map to show that a group of one has changed hands. */
  private static final int HANDOVER_MILLIS = 2_000;

  private final NodeId self;
  private final KnownZones zones;
  private final Supplier<Topology> map;
  private final LocalReplicas replicas;
  private final Clock clock;
  private final Pauses pauses;
  private final Scheduler loop;
  private final RelayLinks links;
  private final SharedBudget budget;

  /** Apart from the budget, or they would keep out the very enqueue that would end their wait. */
  private final WaitingClaimLimit waitingRoom;

  private final ReplyBacklog backlog;
  private final AtomicIntegerArray sequencersSeen;
  private final LongAdder passedOn = new LongAdder();
  private final OtherSites otherSites;
  private final StaleRequests stale = new StaleRequests();
  private final Map<NodeId, RelayRoute> routes = new HashMap<>();
  private final Set<RelayedRequest> returnedHere = new LinkedHashSet<>();

  /** By when each stops waiting for the map. */
  private final Map<RelayedRequest, Long> awaitingMap = new LinkedHashMap<>();

  private final RelayRoute.Owner owner = new RouteOwner();

  /**
   * Makes a router whose thread has not started.
   *
   * @param map the newest that this node knows
   */
  public Router(
      NodeConfig config,
      Supplier<Topology> map,
      LocalReplicas replicas,
      MemoryPlan memory,
      Clock clock,
      Scheduler loop,
      RelayLinks links) {
    this.self = config.self();
    this.zones = new KnownZones(config.cluster().groups(), map);
    this.map = map;
    this.otherSites = new OtherSites(self, map, zones);
    this.replicas = replicas;
    this.budget = new SharedBudget(memory.relayedBytes());
    this.waitingRoom = new WaitingClaimLimit(Integer.MAX_VALUE, memory.relayedBytes());
    this.backlog = new ReplyBacklog(memory.relayedBytes());
    this.clock = clock;
    this.pauses = new Pauses(clock);
    this.loop = loop;
    this.links = links;
    this.sequencersSeen = new AtomicIntegerArray(ClusterConfig.MAX_GROUPS + 1);
    loop.every(SWEEP_MILLIS, this::sweep);
    loop.every(SWEEP_MILLIS, pauses::tick);
    WaitTrees trees = new WaitTrees(self, map, replicas.holderWaits(), links, clock);
    OutsideReporters outsiders =
        new OutsideReporters(map, otherSites, replicas.holderWaits(), links, clock);
    loop.every(
        WaitTree.PERIOD_MILLIS,
        () -> {
          outsiders.sweep();
          trees.report();
        });
    links.acceptWith(
        () ->
            new RelayServer(
                loop, replicas, backlog, pauses, clock, trees, outsiders, () -> map.get().level()));
  }

  /** See {@link io.viewq.api.backend.Backend#submit}. */
  public void submit(ValidRequest request, Caller caller) {
    submitTo(groupOf(request), request, caller);
  }

  int groupOf(ValidRequest request) {
    return request.zone().isEmpty()
        ? zones().groupOf(request.request())
        : zones().groupOf(request.zone());
  }

  /** Whether this node has a seat in a group that a split is making, and cannot serve it yet. */
  boolean awaitsFoundingOf(int group) {
    Topology known = map.get();
    return !replicas.serves(group)
        && known.replicasOf(group).contains(self)
        && !known.showsFounded(group);
  }

  public boolean servesHere(int group) {
    return replicas.serves(group);
  }

  void submitTo(int group, ValidRequest request, Caller caller) {
    otherSites.note(group, request);
    Caller dated =
        caller instanceof RelayedRequest ? caller : DelayedCaller.of(caller, pauses.waitedMillis());
    if (replicas.serves(group)) {
      replicas.submit(group, request, dated);
    } else if (caller instanceof RelayedRequest returned) {
      loop.execute(() -> beginAgain(returned));
    } else {
      // Openings keep their order, which decides between two sessions of one worker.
      boolean isStale =
          caller.waitedMillis() > 0 && request.kind() != Request.KindCase.OPEN_SESSION;
      passOn(group, request, dated, isStale ? stale::add : this::begin);
    }
  }

  /** Takes up the zones in that file, and returns what keeps it current. */
  public SavedHolderZones keepHolderZonesIn(WholeFile file) {
    return new SavedHolderZones(otherSites, file);
  }

  /** Returns the table by which requests are routed. */
  public ZoneTable zones() {
    return zones.get();
  }

  /** Returns the number of the group's sequencer, as far as it is known here, or 0. */
  public int sequencerOf(int group) {
    return replicas.holds(group) ? replicas.sequencerOf(group) : sequencersSeen.get(group);
  }

  /** Counts the requests for which another node was sought. */
  public long passedOn() {
    return passedOn.sum();
  }

  private void passOn(
      int group, ValidRequest request, Caller caller, Consumer<RelayedRequest> taker) {
    Runnable freeRoom = takeRoomFor(request);
    if (freeRoom == null) {
      caller.reply(RoutingRefusals.OVERLOADED);
    } else {
      RelayedRequest relayed = new RelayedRequest(group, request, caller, freeRoom, clock);
      loop.execute(() -> taker.accept(relayed));
    }
  }

  /** Returns what gives the room back, or null if there is none. */
  private @Nullable Runnable takeRoomFor(ValidRequest request) {
    int bytes = RelayedRequest.bytesOf(request);
    if (request.waitMillis() == 0) {
      return budget.tryTake(bytes) ? () -> budget.giveBack(bytes) : null;
    }
    String zone = request.zone();
    if (!waitingRoom.hasRoomFor(zone)) {
      return null;
    }
    waitingRoom.take(zone, bytes);
    return () -> waitingRoom.giveBack(zone, bytes);
  }

  private void resumeStale(RelayedRequest relayed) {
    if (endIfOver(relayed)) {
      return;
    }
    if (replicas.serves(relayed.group())) {
      submitHere(relayed);
    } else {
      begin(relayed);
    }
  }

  private void submitHere(RelayedRequest relayed) {
    returnedHere.add(relayed);
    replicas.submit(relayed.group(), relayed.request(clock.monotonicMillis()), relayed);
  }

  private void begin(RelayedRequest relayed) {
    int group = relayed.group();
    List<NodeId> holders = map.get().replicasOf(group);
    if (holders.size() == 1) {
      // This node may hear of a move only while the request is on its way.
      relayed.setSecondChance(
          () -> isChangingHands(group) || !map.get().replicasOf(group).equals(holders),
          refused -> loop.execute(() -> offerToNewcomer(refused)));
    }
    passedOn.increment();
    offerToReplicas(relayed);
  }

  /** Between its only replica's leaving and the next map, nobody knows where such a group is. */
  private boolean isChangingHands(int group) {
    Topology known = map.get();
    return known.replicasOf(group).size() == 1 && !known.group(group).arriving().isEmpty();
  }

  /** The next map may be long in coming, since the directory may be down. */
  private void offerToNewcomer(RelayedRequest relayed) {
    returnedHere.remove(relayed);
    relayed.setSecondChance(() -> true, refused -> loop.execute(() -> awaitMap(refused)));
    List<NodeId> wish = map.get().group(relayed.group()).wish();
    relayed.offerTo(wish.stream().filter(node -> !node.equals(self)).toList());
    advance(relayed);
  }

  private void awaitMap(RelayedRequest relayed) {
    returnedHere.remove(relayed);
    awaitingMap.put(relayed, clock.monotonicMillis() + HANDOVER_MILLIS);
  }

  private boolean resumeIfDue(RelayedRequest relayed, long dueMillis) {
    if (relayed.isGone()) {
      relayed.end();
    } else if (relayed.isOverdue(clock.monotonicMillis())) {
      relayed.reply(RoutingRefusals.NO_QUORUM);
    } else if (!isChangingHands(relayed.group()) || clock.monotonicMillis() >= dueMillis) {
      offerToReplicas(relayed);
    } else {
      return false;
    }
    return true;
  }

  private void offerToReplicas(RelayedRequest relayed) {
    relayed.offerTo(candidatesFor(relayed.group()));
    advance(relayed);
  }

  private List<NodeId> candidatesFor(int group) {
    List<NodeId> candidates = new ArrayList<>(map.get().replicasOf(group));
    candidates.remove(self);
    NodeId sequencer = new NodeId(sequencersSeen.get(group));
    if (candidates.remove(sequencer)) {
      candidates.addFirst(sequencer);
    }
    if (routes.size() > FEW_ROUTES) {
      candidates.sort(comparing(node -> !isLinkedTo(node)));
    }
    return candidates;
  }

  /**
   * Takes a claim that came back to a leaving replica here, and that this passes on once more. A
   * new relayed request around it each time would use up the budget.
   */
  private void beginAgain(RelayedRequest relayed) {
    if (returnedHere.remove(relayed)) {
      begin(relayed);
    }
  }

  private void advance(RelayedRequest relayed) {
    for (NodeId node = relayed.nextCandidate(); node != null; node = relayed.nextCandidate()) {
      boolean isPassedOver = relayed.insists() ? replicas.suspects(node) : replicas.doubts(node);
      if (!isPassedOver && routeTo(node).take(relayed)) {
        return;
      }
    }
    // A replica without a seat may be copying for long, while the one that it replaces serves.
    boolean isSeated = map.get().replicasOf(relayed.group()).contains(self);
    if (replicas.holds(relayed.group()) && (isSeated || relayed.insists())) {
      submitHere(relayed);
    } else if (!relayed.insists()) {
      relayed.insist();
      advance(relayed);
    } else {
      relayed.reply(RoutingRefusals.NO_QUORUM);
    }
  }

  private boolean isLinkedTo(NodeId node) {
    RelayRoute route = routes.get(node);
    return route != null && route.isLinked();
  }

  private RelayRoute routeTo(NodeId node) {
    return routes.computeIfAbsent(node, _ -> new RelayRoute(node, links, clock, owner));
  }

  private void sweep() {
    tellOfWaits();
    if (routes.isEmpty() && stale.isEmpty() && returnedHere.isEmpty() && awaitingMap.isEmpty()) {
      return;
    }
    for (RelayRoute route : List.copyOf(routes.values())) {
      if (replicas.doubts(route.peer())) {
        route.recall(this::mayMoveOn).forEach(this::advance);
      }
    }
    stale.takeTurn().forEach(this::resumeStale);
    routes.values().removeIf(route -> route.sweep(replicas.suspects(route.peer())));
    returnedHere.removeIf(this::endIfOver);
    awaitingMap.entrySet().removeIf(entry -> resumeIfDue(entry.getKey(), entry.getValue()));
  }

  /**
   * Tells groups without a replica here what no {@link WaitTree} does: of waits that are too long
   * for it, and of those for another site.
   */
  private void tellOfWaits() {
    Waits waits = replicas.holderWaits().ofClients();
    Set<Integer> groups = new TreeSet<>();
    waits.groupMillis().keySet().forEach(key -> groups.add(Waits.groupOf(key)));
    groups.removeIf(replicas::holds);
    groups.addAll(otherSites.groupsWithHolders());
    for (int group : groups) {
      if (group < map.get().groups().size()) {
        for (NodeId node : candidatesFor(group)) {
          if (!replicas.suspects(node) && routeTo(node).open()) {
            break;
          }
        }
      }
    }
    routes.values().forEach(route -> route.tell(waits, otherSites.has(route.peer())));
  }

  /** In its second round it stays, so that it comes to rest even if all replicas are doubted. */
  private boolean mayMoveOn(RelayedRequest relayed) {
    return !relayed.insists()
        && relayed.isRepeatable()
        && !relayed.isBulky()
        && map.get().replicasOf(relayed.group()).size() > 1;
  }

  /** The replica here keeps its own deadline, but knows nothing of the time spent elsewhere. */
  private boolean endIfOver(RelayedRequest relayed) {
    if (relayed.isOverdue(clock.monotonicMillis())) {
      relayed.copyLost();
      relayed.reply(RoutingRefusals.NO_QUORUM);
    } else if (relayed.isGone()) {
      relayed.end();
    } else {
      return false;
    }
    return true;
  }

  private final class RouteOwner implements RelayRoute.Owner {
    @Override
    public void tryNext(RelayedRequest relayed) {
      advance(relayed);
    }

    @Override
    public void sequencerSeen(int group, int sequencer) {
      boolean isReplica = map.get().replicasOf(group).contains(new NodeId(sequencer));
      sequencersSeen.set(group, isReplica ? sequencer : 0);
    }
  }
}
