package io.viewq.node.host;

import io.viewq.cluster.topology.ForgottenSplits;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.ZoneSets;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.GroupConfig;
import io.viewq.group.Status;
import io.viewq.loop.SharedBudget;
import io.viewq.loop.Strand;
import io.viewq.loop.Workers.Haste;
import io.viewq.service.ApplyFailure;
import io.viewq.service.Call;
import io.viewq.service.CallDeadlines;
import io.viewq.service.CallStack;
import io.viewq.service.Caller;
import io.viewq.service.Dispatcher;
import io.viewq.service.Unconfirmed;
import io.viewq.state.DispatchConfig;
import io.viewq.state.tasks.Stranded;
import io.viewq.state.validation.ValidRequest;
import io.viewq.state.zones.ZoneSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in one group: a replica on the ordering thread, a dispatcher on the apply
 * threads, and the ways between them.
 */
public final class HostedGroup {

  /** How the node's log tells of such a replica. */
  public static final String HAS_STOPPED = " has stopped at position ";

  private static final Logger LOG = LoggerFactory.getLogger(HostedGroup.class);

  /** Deliveries come first in each turn, so no flood of calls can hold them up for longer. */
  private static final int CALLS_PER_TURN = 1_024;

  private final SharedBudget waiting;
  private final LongAdder requests;
  private final CallDeadlines deadlines;
  private final CallStack arrivals = CallStack.ofArrivals();
  private final Clock clock;
  private final Supplier<Topology> maps;
  private final Strand strand;
  private final ToReplica toReplica;
  private final ToDispatcher toDispatcher;
  private final ViewLog views;
  private final MapLevel level;
  private final FlushTimer flushes;
  private final HeardStatus standing;
  private final Dispatcher dispatcher;
  private final MapZones zones;
  private final ForkGate forkGate;
  private final ReplicaHost replica;

  private volatile Checkpoint delivered = Checkpoint.ORIGIN;
  private volatile Stranded stranded = Stranded.NONE;
  private volatile long requeueDelayMillis;
  private volatile @Nullable ApplyFailure failure;

  /** Every request asks. Eras only rise, so a map that has not superseded a view never will. */
  private volatile @Nullable Topology harmlessMap;

  HostedGroup(
      DispatchConfig config,
      GroupConfig replicaConfig,
      MapZones zones,
      HostContext node,
      OrderingThread thread,
      ApplyResources applying) {
    int group = config.group();
    this.clock = node.clock();
    this.maps = node.directory()::map;
    this.deadlines = applying.deadlines();
    this.waiting = applying.waiting();
    this.requests = applying.requests();
    this.strand = new Strand(applying.workers(), this::endTurn);
    this.toReplica = new ToReplica(thread.loop());
    this.standing = new HeardStatus(clock);
    this.flushes = new FlushTimer(clock);
    this.views = new ViewLog(group, node);
    this.dispatcher =
        new Dispatcher(
            config,
            node.storage().store(group),
            toReplica,
            clock,
            task -> execute(_ -> task.run()),
            applying.admitted());
    dispatcher.reportTo(node.tap()::began);
    this.level = new MapLevel(group, node);
    dispatcher.setLevelSource(level);
    this.zones = zones;
    dispatcher.setZoneSource(zones);
    dispatcher.setRequeueLag(
        new RequeueLag(group, applying.holders(), node.directory()::map, node.clock()));
    node.directory().revocations().ifPresent(dispatcher::setRevocationSource);
    this.toDispatcher = new ToDispatcher(dispatcher, strand, thread, views, flushes, standing);
    this.replica = new ReplicaHost(group, replicaConfig, node, thread, toDispatcher);
    this.forkGate = zones.newForkGate();
    replica.peek().setDeliveryGate(node.tap().before(forkGate));
    dispatcher.onFailure(cause -> stop(node, cause));
  }

  private void stop(HostContext node, ApplyFailure cause) {
    node.tap().failed(number(), cause);
    LOG.error(
        "the replica of group {}"
            + HAS_STOPPED
            + "{}, and keeps its data; see docs/operating/recovery.md",
        number(),
        cause.position(),
        cause.thrown());
    failure = cause;
    replica.execute(
        it ->
            it.stop(
                "a restart or a mended program, since it stopped at position "
                    + cause.position()
                    + " ("
                    + cause.cause()
                    + ")"));
  }

  /** Returns what has stopped the replica until the node's next start, if anything has. */
  public Optional<ApplyFailure> failure() {
    return Optional.ofNullable(failure);
  }

  public int number() {
    return replica.group();
  }

  /** See {@link Dispatcher#unconfirmed}. */
  public Optional<Unconfirmed> unconfirmed() {
    return dispatcher.unconfirmed();
  }

  /** See {@link Dispatcher#isQuarantined}. */
  public boolean isQuarantined() {
    return dispatcher.isQuarantined();
  }

  /** Returns the group's level, as far as this replica has applied. */
  public int level() {
    return level.current();
  }

  /** See {@link io.viewq.api.backend.Backend#splitsOf}. */
  public int splits() {
    return zones.owned().splits().size();
  }

  /** Whether the replica's state is from after that split of its group. */
  boolean hasPassed(GroupSplit split) {
    return zones.owned().has(split.version());
  }

  /** For the ordering thread. */
  ForkGate forkGate() {
    return forkGate;
  }

  /** Whether its state has the very split with that version. */
  boolean hasMade(long splitVersion) {
    return zones.owned().splits().stream().anyMatch(split -> split.version() == splitVersion);
  }

  /** Returns the report of a split that its state has, and the map lacks. */
  Optional<MapChange.Forked> forgottenSplitIn(Topology map) {
    return delivered
        .view()
        .flatMap(
            view -> ForgottenSplits.reportOn(map, number(), view.epoch().era(), zones.owned()));
  }

  ViewLog views() {
    return views;
  }

  public Status status() {
    return standing.status();
  }

  /** Returns how far the replica had delivered a moment ago. */
  public Checkpoint delivered() {
    return delivered;
  }

  /** Returns the overdue and dead tasks as of a second ago. */
  public Stranded stranded() {
    return stranded;
  }

  /** Returns {@link Dispatcher#requeueDelayMillis} as of a second ago. */
  public long requeueDelayMillis() {
    return requeueDelayMillis;
  }

  /** Returns how long the last flush took here, from the loss of the sequencer to the new view. */
  public long lastFlushMillis() {
    return flushes.lastMillis();
  }

  /**
   * Whether the map shows that another history has the group's zones: a later era of it, of which
   * the replica hears only once the map is saved, or one of its {@link #secondOwners}. After the
   * latter, the group must also have begun its {@link Placement#leastEra}.
   */
  @SuppressWarnings("ReferenceEquality") // A map is immutable.
  boolean isSuperseded() {
    Topology map = maps.get();
    if (map == harmlessMap) {
      return false;
    }
    boolean hasView = delivered.view().isPresent();
    boolean isSuperseded = isSupersededBy(map);
    if (hasView && !isSuperseded) {
      harmlessMap = map;
    }
    return isSuperseded;
  }

  private boolean isSupersededBy(Topology map) {
    if (!map.hasGroup(number())) {
      return false;
    }
    Placement placement = map.group(number());
    long era = placement.assignment().lineup().era();
    return !placement.secondOwners().isEmpty()
        || (placement.leastEra() > 0
            && delivered
                .view()
                .filter(view -> view.lineup().era() >= placement.leastEra())
                .isEmpty())
        || (era > 0 && delivered.view().filter(view -> view.epoch().era() < era).isPresent());
  }

  /** See {@link Placement#secondOwners}. */
  List<Integer> secondOwners() {
    Topology map = maps.get();
    return map.hasGroup(number()) ? map.group(number()).secondOwners() : List.of();
  }

  /** Whether the replica has given up all zones that the map gives to other groups. */
  boolean hasYieldedBy(Topology map) {
    ZoneSet wanted = ZoneSets.wanted(map, number());
    ZoneSet owned = zones.owned();
    return !owned.isBehind(wanted) && owned.forkAskedBy(wanted).isEmpty();
  }

  /** Whether the group is moving away, so that a request left here might be stranded. */
  public boolean isLeaving() {
    return replica.isLeaving();
  }

  /**
   * Whether the replica is serving, or was until less than that long ago. One that is still
   * applying what it missed does not count.
   */
  public boolean servedWithin(long millis) {
    return standing.servedWithin(millis) && clock.monotonicMillis() <= replica.currentUntilMillis();
  }

  /** Queues a request, or returns false if the apply threads are too far behind. For any thread. */
  public boolean offer(ValidRequest request, Caller caller) {
    requests.increment();
    if (!waiting.tryTake(Call.unsentBytesOf(request))) {
      return false;
    }
    Call call = Call.of(request, caller);
    call.offer(clock.monotonicMillis());
    deadlines.watch(call);
    arrivals.add(call);
    strand.askForTurn(Haste.URGENT);
    return true;
  }

  /** Has the dispatcher give its waiting claims to the router, with their own callers. */
  void passWaitsTo(BiConsumer<ValidRequest, Caller> router) {
    execute(dispatcher -> dispatcher.passWaitsTo(router));
  }

  /** Saves the unfinished tasks as of now. A failure to write them stops nothing. */
  CompletableFuture<Void> setTasksAside() {
    return CompletableFuture.runAsync(dispatcher::saveAllTasks, task -> execute(_ -> task.run()));
  }

  ReplicaHost replica() {
    return replica;
  }

  /** Copies the replica's progress to where {@link #delivered} finds it. */
  void sample() {
    delivered = replica.peek().delivered();
  }

  /** Has the next turn copy its counts to where {@link #stranded} finds them. */
  void countStranded() {
    strand.addEvent(
        () -> {
          stranded = dispatcher.stranded();
          requeueDelayMillis = dispatcher.requeueDelayMillis();
        });
  }

  /** Gives the dispatcher an event, later. For any thread. */
  void execute(Consumer<Dispatcher> event) {
    strand.addEvent(() -> event.accept(dispatcher));
    strand.askForTurn(Haste.URGENT);
  }

  /** Narrows how much may be delivered and not yet applied. For the ordering thread. */
  void limitDeliveries(long bytes) {
    replica.peek().limitDeliveries(bytes);
    toDispatcher.gatherLessThan(bytes);
  }

  /** For the ordering thread. */
  void tick() {
    toDispatcher.tick();
  }

  private void submitArrivals() {
    if (!arrivals.gather()) {
      return;
    }
    long nowMillis = clock.monotonicMillis();
    long bytes = 0;
    int left = CALLS_PER_TURN;
    for (Call call; left > 0 && (call = arrivals.poll()) != null; left--) {
      bytes += call.unsentBytes();
      dispatcher.submit(call, nowMillis);
    }
    waiting.giveBack(bytes);
    if (arrivals.hasNew() || left == 0) {
      strand.askForTurn(Haste.URGENT);
    }
  }

  private void endTurn() {
    submitArrivals();
    dispatcher.drain();
    toReplica.handOverTo(replica);
    toDispatcher.turnEnded();
  }
}
