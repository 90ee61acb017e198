package io.viewq.node.host;

import io.viewq.api.backend.Awaited;
import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.api.backend.RecoveryResult;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.KnownZones;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.detector.StallWatch;
import io.viewq.group.flush.Consent;
import io.viewq.group.replica.Replica;
import io.viewq.loop.QuickTimers;
import io.viewq.loop.Scheduler;
import io.viewq.loop.Watchdog;
import io.viewq.loop.Workers;
import io.viewq.service.CallDeadlines;
import io.viewq.service.Caller;
import io.viewq.service.Dispatcher;
import io.viewq.service.Unconfirmed;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.validation.ValidRequest;
import io.viewq.storage.NodeDisk;
import io.viewq.storage.log.SharedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All of a node's groups. It owns no thread, socket, file, clock or random source: its {@link
 * HostContext} have them. Any thread may call it.
 */
public final class Host {
  private record Obstacle(Awaited kind, String words) {
    Obstacle(String words) {
      this(Awaited.OTHER, words);
    }
  }

  private static final int SAMPLE_MILLIS = 100;
  private static final int COUNT_STRANDED_MILLIS = 1_000;
  private static final int DIRECTORY_SAVE_MILLIS = 10_000;

  /**
   * Under a bulk load one step can take over a second: it may apply thousands of tasks, and then
   * wait for the store to take them. A stuck disk is noticed sooner, by the log.
   */
  private static final int APPLY_STALL_SECONDS = 5;

  private final HostContext node;
  private final OrderingThread ordering;
  private final ApplyResources applying;
  private final DetectorThread detector;
  private final Checkpointer checkpointer;
  private final List<HostedGroup> groups;
  private final RunningReplicas running;
  private final Mover mover;
  private final HealthCheck healthCheck;
  private final LaterEras laterEras;
  private volatile boolean isRetiring;

  /** Recovers every group from storage, blocking. The threads must not have started. */
  public Host(HostContext node) {
    this.node = node;
    Scheduler loop = node.threads().ordering();
    ordering = new OrderingThread(node);
    laterEras = new LaterEras(node.directory());
    applying =
        new ApplyResources(
            node.threads(),
            node.tuning().memory(),
            node.cluster().mostGroupsOnANode(),
            new HolderWaits(
                node.clock(), new KnownZones(node.cluster().groups(), node.directory()::map)));
    Watchdog watchdog = node.threads().deadlines();
    watchdog.every(
        CallDeadlines.PERIOD_MILLIS,
        () -> applying.deadlines().sweep(node.clock().monotonicMillis(), watchdog::noteHeldUp));
    running = new RunningReplicas(node, ordering, applying);
    groups = running.groups();
    detector =
        new DetectorThread(node, ordering, stallWatches(node.storage(), node.log()), applying);
    healthCheck = new HealthCheck(loop, node.storage(), node.clock(), detector::lastStuckMillis);
    mover = new Mover(node, ordering, detector, running);
    loop.every(Mover.PERIOD_MILLIS, mover::tick);
    loop.every(DIRECTORY_SAVE_MILLIS, () -> running.directory().ifPresent(HostedDirectory::save));
    checkpointer = new Checkpointer(node, loop, running.states());
    QuickTimers timers = ordering.timers();
    timers.every(Checkpointer.TICK_MILLIS, checkpointer::tick);
    loop.every(CacheShares.PERIOD_MILLIS, running::shareCache);
    timers.every(DiskGuard.PERIOD_MILLIS, new DiskGuard(node, suspicions(), groups)::check);
    loop.every(
        LogGuard.PERIOD_MILLIS, new LogGuard(node.log()::isCrowded, suspicions(), groups)::check);
    loop.every(AbsenceWatch.PERIOD_MILLIS, new AbsenceWatch(node, suspicions(), groups)::check);
    timers.every(OverflowGuard.PERIOD_MILLIS, new OverflowGuard(node, ordering, groups)::check);
    loop.every(WaitLog.PERIOD_MILLIS, new WaitLog(groups)::check);
    loop.every(Dispatcher.TICK_MILLIS, running::tickDispatchers);
    loop.every(SAMPLE_MILLIS, () -> groups.forEach(HostedGroup::sample));
    loop.every(COUNT_STRANDED_MILLIS, () -> groups.forEach(HostedGroup::countStranded));
  }

  /** Returns the groups of which this node has a replica, in ascending order. */
  public List<HostedGroup> groups() {
    return groups;
  }

  public @Nullable HostedGroup group(int number) {
    return running.group(number);
  }

  /** See {@link io.viewq.service.RequestMemory#mayAdmit}. */
  public boolean mayAdmit(int requestBytes) {
    return applying.admitted().mayAdmit(requestBytes);
  }

  public RunningCopies copies() {
    return running.copies();
  }

  /** See {@link Mover#arrivalObstacle}. */
  public Optional<String> arrivalObstacle() {
    return mover.arrivalObstacle();
  }

  /** Starts, steers and drops replicas as a map says, which must be on this node's disk. */
  public void follow(Topology map) {
    ordering.loop().execute(() -> mover.follow(map));
  }

  /** Has replicas that are moving away keep giving their waiting claims to others. Call it once. */
  public void passWaitsTo(BiConsumer<ValidRequest, Caller> router) {
    ordering.loop().execute(() -> running.setRouter(router));
    ordering.loop().every(Mover.PERIOD_MILLIS, running::passWaitsOn);
  }

  /** Counts the requests that have come for this node's replicas. */
  public long requests() {
    return applying.requests().sum();
  }

  public HolderWaits holderWaits() {
    return applying.holders();
  }

  public NodeSuspicions suspicions() {
    return ordering.suspicions();
  }

  /** Whether the disk, or a thread that orders or applies, has stopped making progress. */
  public boolean isStuck() {
    return detector.isStuck();
  }

  /** See {@link io.viewq.node.directory.MapSource#isFenced}. */
  public boolean isFenced() {
    return node.directory().isFenced();
  }

  LaterEras laterEras() {
    return laterEras;
  }

  /** Whether old nodes may still serve an earlier era of that group. */
  boolean isUnfenced(int group) {
    return Fences.unfencedSiteOf(node.directory().map(), group).isPresent();
  }

  /** Has its replicas of those groups save their unfinished tasks for {@code viewq import}. */
  public CompletableFuture<Void> setTasksAside(List<Integer> numbers) {
    return CompletableFuture.allOf(
        groups.stream()
            .filter(group -> numbers.contains(group.number()))
            .map(HostedGroup::setTasksAside)
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Whether every replica that the map seats here is ready. One that is arriving or leaving does
   * not count, or a move would take the node from behind its load balancer. Nor does the directory.
   */
  public boolean isReady() {
    boolean isInTouch = node.directory().isInTouch();
    Topology map = node.directory().map();
    List<Integer> seated = map.dataGroupsSeating(node.self());
    return !isRetiring
        && !isStuck()
        && !isFenced()
        && map.find(node.self()).filter(self -> map.plannedSite(self.site()).isEmpty()).isPresent()
        && (isInTouch || !seated.isEmpty())
        && seated.stream()
            .map(this::group)
            .allMatch(group -> group != null && takesRequests(group));
  }

  /**
   * Whether the node is ready, or has any replica that is. Groups that have lost their majority
   * leave every node unready, and must not take the other groups from behind a load balancer. A
   * slow node leaves that while another of its site can take its clients. It stays ready, since it
   * votes, and one in a distant room would otherwise hold up every rolling restart.
   */
  public boolean isServing() {
    return (isReady()
            || (!isRetiring
                && !isStuck()
                && !isFenced()
                && groups.stream().anyMatch(Host::takesRequests)))
        && !hasQuickerNeighbour();
  }

  private boolean hasQuickerNeighbour() {
    NodeSuspicions verdicts = suspicions();
    Topology map = node.directory().map();
    Optional<String> site = map.find(node.self()).map(Member::site);
    return verdicts.isSlow(node.self())
        && verdicts.watched().stream()
            .filter(peer -> map.find(peer).map(Member::site).equals(site))
            .anyMatch(peer -> !verdicts.isSlow(peer) && !verdicts.isSuspected(peer));
  }

  /** See {@link io.viewq.api.backend.Backend#findTrouble}. */
  public CompletableFuture<Optional<String>> findTrouble() {
    return healthCheck.findTrouble();
  }

  public CompletableFuture<List<ReplicaState>> replicas() {
    return ask(() -> groups.stream().map(Host::stateOf).map(this::asPartOfNode).toList());
  }

  /** Returns the data groups of which this node has anything. */
  public CompletableFuture<List<Integer>> groupsWithData() {
    return replicas()
        .thenApply(
            all ->
                all.stream()
                    .filter(it -> it.logEnd().isPresent())
                    .map(ReplicaState::group)
                    .toList());
  }

  public CompletableFuture<Optional<ReplicaState>> directoryReplica() {
    return ask(() -> running.directory().map(HostedDirectory::state).map(this::asPartOfNode));
  }

  /**
   * Calls {@link Replica#recover} in the groups that have a consent, the directory among them, and
   * returns those that are recovering.
   */
  public CompletableFuture<List<Integer>> recover(IntFunction<Optional<Consent>> consents) {
    return ask(
        () -> {
          List<Integer> recovering = new ArrayList<>();
          for (ReplicaHost replica : ordering.replicas()) {
            if (consents.apply(replica.group()).filter(replica.touch()::recover).isPresent()) {
              recovering.add(replica.group());
            }
          }
          return recovering.stream().sorted().toList();
        });
  }

  /** See {@link io.viewq.api.backend.Administration#backupsUnderWay}. */
  public CompletableFuture<List<Integer>> backupsUnderWay() {
    return ask(running.splitter()::backupsUnderWay);
  }

  /** See {@link NodeDisk#backupsSetAside}. */
  public CompletableFuture<Map<Integer, Checkpoint>> backupsSetAside() {
    return node.storage().backupsSetAside();
  }

  /** See {@link NodeDisk#tasksSetAside}. */
  public CompletableFuture<List<String>> tasksSetAside() {
    return node.storage().tasksSetAside();
  }

  /** See {@link NodeDisk#readTasksSetAside}. */
  public CompletableFuture<byte[]> readTasksSetAside(String path, int mostBytes) {
    return node.storage().readTasksSetAside(path, mostBytes);
  }

  /** See {@link BackupLoans#ask}. Anything but a split's child on a known node is passed over. */
  public CompletableFuture<RecoveryResult> lendBackups(Map<Integer, NodeId> holders) {
    Topology map = node.directory().map();
    Map<Integer, NodeId> known = new TreeMap<>(holders);
    known
        .entrySet()
        .removeIf(it -> map.splitOf(it.getKey()).isEmpty() || map.find(it.getValue()).isEmpty());
    return ask(() -> mover.loans().ask(known));
  }

  /**
   * Begins to hand over every group that this node sequences.
   *
   * @return tells whether the groups that were serving do so again, under other sequencers. Until
   *     then a successor may need this node's log
   */
  public BooleanSupplier retire() {
    isRetiring = true;
    List<HostedGroup> serving = groups.stream().filter(group -> group.status().serving()).toList();
    ordering.loop().execute(() -> ordering.replicas().forEach(host -> host.touch().retire()));
    return () ->
        serving.stream()
            .map(HostedGroup::status)
            .allMatch(status -> status.serving() && status.role() != Status.Role.SEQUENCER);
  }

  /** Makes the state that the groups have reached durable in the store. */
  public CompletableFuture<Void> checkpoint() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    ordering.loop().execute(() -> checkpointer.demand(done));
    return done;
  }

  private List<StallWatch> stallWatches(NodeDisk storage, SharedLog log) {
    List<StallWatch> watches = new ArrayList<>();
    watches.add(
        DetectorThread.watch(
            "the log's disk", 1, storage::diskProgress, () -> log.oldestWaitMillis() > 0));
    watches.add(DetectorThread.watch("the paused log", 1, () -> 0, ordering::isRefusingEntries));
    // It always has work, since it ticks.
    watches.add(
        DetectorThread.watch("the ordering thread", 1, ordering.loop()::progress, () -> true));
    for (Workers.Activity apply : applying.workers().activities()) {
      watches.add(
          DetectorThread.watch(
              "an apply thread", APPLY_STALL_SECONDS, apply::progress, apply::isBusy));
    }
    return watches;
  }

  private <T> CompletableFuture<T> ask(Supplier<T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    ordering.loop().execute(() -> answer.complete(question.get()));
    return answer;
  }

  private static boolean takesRequests(HostedGroup group) {
    return group.status().ready()
        && group.unconfirmed().isEmpty()
        && group.secondOwners().isEmpty();
  }

  /** Says why a replica would answer no request, though it votes. */
  private Optional<Obstacle> obstacleTo(int number) {
    if (isRetiring) {
      return Optional.of(new Obstacle("its node to stop and start again"));
    }
    if (isFenced() && number != node.cluster().directory()) {
      return Optional.of(
          new Obstacle(
              "'viewq cluster adopt' or 'viewq cluster discard', since its node is fenced"));
    }
    if (isStuck()) {
      return Optional.of(new Obstacle("its node's disk or a thread, which has stalled"));
    }
    Optional<HostedGroup> group = Optional.ofNullable(group(number));
    return group
        .map(HostedGroup::secondOwners)
        .filter(owners -> !owners.isEmpty())
        .map(
            owners ->
                new Obstacle(
                    "groups %s to give up its zones, since it has been adopted".formatted(owners)))
        .or(() -> group.flatMap(HostedGroup::unconfirmed).map(Host::describe));
  }

  private static Obstacle describe(Unconfirmed unconfirmed) {
    return new Obstacle(
        Awaited.DIRECTORY,
        "the directory to say which "
            + switch (unconfirmed) {
              case REVOCATIONS ->
                  "tokens are revoked, since the group is new, upgraded or recovered";
              case ZONES -> "zones the group still owns, since it is recovered";
            });
  }

  /** A replica may keep its vote though it is of no use to clients. */
  private ReplicaState asPartOfNode(ReplicaState replica) {
    Status own = replica.status();
    Obstacle obstacle = obstacleTo(replica.group()).orElse(null);
    if (!own.ready() || obstacle == null) {
      return replica;
    }
    return new ReplicaState(
        replica.group(),
        new Status(
            own.role(),
            own.sequencer(),
            own.serving(),
            /* ready= */ false,
            own.clockOffsetMillis(),
            obstacle.words()),
        replica.delivered(),
        replica.logEnd(),
        replica.recent(),
        replica.isQuarantined(),
        obstacle.kind());
  }

  private static ReplicaState stateOf(HostedGroup group) {
    return group
        .replica()
        .state(group.views().recent())
        .withQuarantine(group.isQuarantined())
        .awaiting(group.failure().isPresent() ? Awaited.MENDED_PROGRAM : Awaited.OTHER);
  }
}
