package io.viewq.server.relay;

import static java.util.Comparator.comparing;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.Ownership;
import io.viewq.dispatch.WaitingRoom;
import io.viewq.dispatch.levels.Program;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Waits;
import io.viewq.protocol.Requests;
import io.viewq.protocol.ZoneTable;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.MemoryPlan;
import io.viewq.server.config.NodeConfig;
import io.viewq.server.loop.Budget;
import io.viewq.server.loop.Pauses;
import io.viewq.server.loop.ReplyBacklog;
import io.viewq.server.loop.Scheduler;
import io.viewq.server.peer.RelayLinks;
import io.viewq.server.topology.KnownZones;
import io.viewq.server.topology.Topology;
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
  private final Replicas replicas;
  private final Clock clock;
  private final Pauses pauses;
  private final Scheduler loop;
  private final RelayLinks links;
  private final Budget budget;

  /** Apart from the budget, or they would keep out the very enqueue that would end their wait. */
  private final WaitingRoom waitingRoom;

  private final ReplyBacklog backlog;
  private final AtomicIntegerArray sequencersSeen;
  private final LongAdder passedOn = new LongAdder();
  private final OtherSites otherSites;
  private final StaleErrands stale = new StaleErrands();
  private final Map<NodeId, Route> routes = new HashMap<>();
  private final Set<Errand> returnedHere = new LinkedHashSet<>();

  /** By when each stops waiting for the map. */
  private final Map<Errand, Long> awaitingMap = new LinkedHashMap<>();

  private final Route.Owner owner = new RouteOwner();

  /**
   * Makes a router whose thread has not started.
   *
   * @param map the newest that this node knows
   */
  public Router(
      NodeConfig config,
      Supplier<Topology> map,
      Replicas replicas,
      MemoryPlan memory,
      Clock clock,
      Scheduler loop,
      RelayLinks links) {
    this.self = config.self();
    this.zones = new KnownZones(config.cluster().groups(), map);
    this.map = map;
    this.otherSites = new OtherSites(self, map, zones);
    this.replicas = replicas;
    this.budget = new Budget(memory.relayedBytes());
    this.waitingRoom = new WaitingRoom(Integer.MAX_VALUE, memory.relayedBytes());
    this.backlog = new ReplyBacklog(memory.relayedBytes());
    this.clock = clock;
    this.pauses = new Pauses(clock);
    this.loop = loop;
    this.links = links;
    this.sequencersSeen = new AtomicIntegerArray(ClusterConfig.MAX_GROUPS + 1);
    loop.every(SWEEP_MILLIS, this::sweep);
    loop.every(SWEEP_MILLIS, pauses::tick);
    WaitTrees trees = new WaitTrees(self, map, replicas.holderWaits(), links, clock);
    loop.every(WaitTree.PERIOD_MILLIS, trees::report);
    links.acceptWith(() -> new Guest(loop, replicas, backlog, pauses, clock, trees));
  }

  /** See {@link io.viewq.server.api.Backend#submit}. */
  public void submit(ValidRequest request, Caller caller) {
    submitTo(zones().groupOf(request.request()), request, caller);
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
    otherSites.note(group, request.request());
    Caller dated =
        caller instanceof Errand ? caller : DelayedCaller.of(caller, pauses.waitedMillis());
    if (replicas.serves(group)) {
      replicas.submit(group, request, dated);
    } else if (caller instanceof Errand returned) {
      loop.execute(() -> beginAgain(returned));
    } else {
      // Openings keep their order, which decides between two sessions of one worker.
      boolean isStale = caller.waitedMillis() > 0 && !request.request().hasOpenSession();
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

  private void passOn(int group, ValidRequest request, Caller caller, Consumer<Errand> taker) {
    Runnable freeRoom = takeRoomFor(request);
    if (freeRoom == null) {
      caller.reply(Refusals.OVERLOADED);
    } else {
      Errand errand = new Errand(group, request, caller, freeRoom, clock);
      loop.execute(() -> taker.accept(errand));
    }
  }

  /** Returns what gives the room back, or null if there is none. */
  private @Nullable Runnable takeRoomFor(ValidRequest request) {
    int bytes = Errand.bytesOf(request);
    if (Requests.waitMillis(request.request()) == 0) {
      return budget.tryTake(bytes) ? () -> budget.giveBack(bytes) : null;
    }
    String zone = request.request().getZone();
    if (!waitingRoom.hasRoomFor(zone)) {
      return null;
    }
    waitingRoom.take(zone, bytes);
    return () -> waitingRoom.giveBack(zone, bytes);
  }

  private void resumeStale(Errand errand) {
    if (endIfOver(errand)) {
      return;
    }
    if (replicas.serves(errand.group())) {
      submitHere(errand);
    } else {
      begin(errand);
    }
  }

  private void submitHere(Errand errand) {
    returnedHere.add(errand);
    replicas.submit(errand.group(), errand.request(clock.monotonicMillis()), errand);
  }

  private void begin(Errand errand) {
    int group = errand.group();
    List<NodeId> holders = map.get().replicasOf(group);
    if (holders.size() == 1) {
      // This node may hear of a move only while the request is on its way.
      errand.setSecondChance(
          () -> isChangingHands(group) || !map.get().replicasOf(group).equals(holders),
          refused -> loop.execute(() -> offerToNewcomer(refused)));
    }
    passedOn.increment();
    offerToReplicas(errand);
  }

  /** Between its only replica's leaving and the next map, nobody knows where such a group is. */
  private boolean isChangingHands(int group) {
    Topology known = map.get();
    return known.replicasOf(group).size() == 1 && !known.group(group).arriving().isEmpty();
  }

  /** The next map may be long in coming, since the directory may be down. */
  private void offerToNewcomer(Errand errand) {
    returnedHere.remove(errand);
    errand.setSecondChance(() -> true, refused -> loop.execute(() -> awaitMap(refused)));
    List<NodeId> wish = map.get().group(errand.group()).wish();
    errand.offerTo(wish.stream().filter(node -> !node.equals(self)).toList());
    advance(errand);
  }

  private void awaitMap(Errand errand) {
    returnedHere.remove(errand);
    awaitingMap.put(errand, clock.monotonicMillis() + HANDOVER_MILLIS);
  }

  private boolean resumeIfDue(Errand errand, long dueMillis) {
    if (errand.isGone()) {
      errand.end();
    } else if (errand.isOverdue(clock.monotonicMillis())) {
      errand.reply(Refusals.NO_QUORUM);
    } else if (!isChangingHands(errand.group()) || clock.monotonicMillis() >= dueMillis) {
      offerToReplicas(errand);
    } else {
      return false;
    }
    return true;
  }

  private void offerToReplicas(Errand errand) {
    List<NodeId> candidates = candidatesFor(errand.group());
    if (map.get().level() == Program.FIRST_LEVEL) {
      candidates.sort(comparing(node -> wouldSkipACheck(node, errand)));
    }
    errand.offerTo(candidates);
    advance(errand);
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
   * new errand around it each time would use up the budget.
   */
  private void beginAgain(Errand errand) {
    if (returnedHere.remove(errand)) {
      begin(errand);
    }
  }

  private void advance(Errand errand) {
    for (NodeId node = errand.nextCandidate(); node != null; node = errand.nextCandidate()) {
      boolean isPassedOver = errand.insists() ? replicas.suspects(node) : replicas.doubts(node);
      boolean isBetterHere = wouldSkipACheck(node, errand) && replicas.holds(errand.group());
      if (!isPassedOver && !isBetterHere && routeTo(node).take(errand)) {
        return;
      }
    }
    // A replica without a seat may be copying for long, while the one that it replaces serves.
    boolean isSeated = map.get().replicasOf(errand.group()).contains(self);
    if (replicas.holds(errand.group()) && (isSeated || errand.insists())) {
      submitHere(errand);
    } else if (!errand.insists()) {
      errand.insist();
      advance(errand);
    } else {
      errand.reply(Refusals.NO_QUORUM);
    }
  }

  /**
   * A node of 0.3.0 lets a limited token take a task that is being moved, so any other replica is
   * better. A node that has not been heard from looks the same, so it may still be a last resort.
   */
  private boolean wouldSkipACheck(NodeId node, Errand errand) {
    return map.get().level() == Program.FIRST_LEVEL
        && replicas.highestLevelOf(node) == Program.FIRST_LEVEL
        && Ownership.reliesOnItsSender(errand.request(clock.monotonicMillis()).request());
  }

  private boolean isLinkedTo(NodeId node) {
    Route route = routes.get(node);
    return route != null && route.isLinked();
  }

  private Route routeTo(NodeId node) {
    return routes.computeIfAbsent(node, _ -> new Route(node, links, clock, owner));
  }

  private void sweep() {
    tellOfWaits();
    if (routes.isEmpty() && stale.isEmpty() && returnedHere.isEmpty() && awaitingMap.isEmpty()) {
      return;
    }
    for (Route route : List.copyOf(routes.values())) {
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
  private boolean mayMoveOn(Errand errand) {
    return !errand.insists()
        && errand.isRepeatable()
        && !errand.isBulky()
        && map.get().replicasOf(errand.group()).size() > 1;
  }

  /** The replica here keeps its own deadline, but knows nothing of the time spent elsewhere. */
  private boolean endIfOver(Errand errand) {
    if (errand.isOverdue(clock.monotonicMillis())) {
      errand.copyLost();
      errand.reply(Refusals.NO_QUORUM);
    } else if (errand.isGone()) {
      errand.end();
    } else {
      return false;
    }
    return true;
  }

  private final class RouteOwner implements Route.Owner {
    @Override
    public void tryNext(Errand errand) {
      advance(errand);
    }

    @Override
    public void sequencerSeen(int group, int sequencer) {
      boolean isReplica = map.get().replicasOf(group).contains(new NodeId(sequencer));
      sequencersSeen.set(group, isReplica ? sequencer : 0);
    }
  }
}
