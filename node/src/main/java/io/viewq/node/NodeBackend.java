package io.viewq.node;

import io.viewq.api.backend.Administration;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.api.backend.CopyState;
import io.viewq.api.backend.DiskUse;
import io.viewq.api.backend.FrozenCopy;
import io.viewq.api.backend.NodeVersion;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.api.backend.RecoveryResult;
import io.viewq.api.feed.ClusterFeed;
import io.viewq.api.feed.FormerOwnerCheck;
import io.viewq.api.feed.WaitingRead;
import io.viewq.api.gather.GatherLimit;
import io.viewq.api.gather.MapCheck;
import io.viewq.api.gather.NodeMap;
import io.viewq.api.search.SearchPage;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.security.TokenVerifier;
import io.viewq.cluster.topology.EraGrant;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.loop.Scheduler;
import io.viewq.loop.SharedBudget;
import io.viewq.loop.SystemClock;
import io.viewq.node.backup.LastBackups;
import io.viewq.node.directory.Directory;
import io.viewq.node.host.CopyFreezer;
import io.viewq.node.host.CurrentSnapshot;
import io.viewq.node.host.Host;
import io.viewq.node.host.HostContext;
import io.viewq.node.host.HostedGroup;
import io.viewq.node.host.NodeSuspicions;
import io.viewq.node.relay.Rerouter;
import io.viewq.node.relay.Router;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Sought;
import io.viewq.service.Call;
import io.viewq.service.Caller;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.events.CursorFormat;
import io.viewq.state.levels.Program;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What the client ports call. */
final class NodeBackend implements Backend {

  private static final Reply UNKNOWN_GROUP =
      Replies.failure(
          ErrorCode.INVALID_REQUEST,
          "This node knows no such `group` for those zones. Give one that GET /v1/quarantines lists.");

  private static final Reply INNER_SITES_ZONE =
      Replies.failure(
          ErrorCode.FORBIDDEN,
          "That would also let out a zone of a site within this token's, which has stayed in the same group. Resume each zone by its name, or use a token for both sites.");

  private final HostContext node;
  private final Host host;
  private final Router router;
  private final Rerouter rerouter;
  private final SharedBudget searches;
  private final GatherLimit gatherings;
  private final NodeMap nodeMap;
  private final LevelGate levels;
  private final Scheduler relayLoop;
  private final ClusterFeed feed;
  private final @Nullable TokenVerifier tokens;

  private final RelayCheck relaying;

  private final ClientMap map;
  private final Administration administration;
  private final Recoveries recoveries;

  NodeBackend(
      Host host,
      Router router,
      HostContext node,
      Directory directory,
      @Nullable TokenVerifier tokens,
      RelayCheck relaying,
      LastBackups backups,
      Scheduler relayLoop) {
    NodeConfig config = node.config();

    this.node = node;
    this.searches = new SharedBudget(node.tuning().memory().searchBytes());
    this.gatherings = new GatherLimit(node.tuning().memory());
    this.nodeMap = new NewestNodeMap(config.cluster().name(), directory, router::zones);
    this.levels =
        new LevelGate(
            () -> directory.map().level(),
            nodeMap::refresh,
            node.clock()::monotonicMillis,
            task -> relayLoop.repeatWhile(LevelGate.POLL_MILLIS, task));
    this.relayLoop = relayLoop;
    this.feed =
        new ClusterFeed(
            nodeMap, router::submit, searches, new SystemClock(), relayLoop, relayLoop::after);
    relayLoop.every(ClusterFeed.TICK_MILLIS, feed::tick);
    this.tokens = tokens;
    this.relaying = relaying;
    this.host = host;
    this.router = router;
    this.rerouter = new Rerouter(router, node.clock(), relayLoop);

    this.map = new ClientMap(config, directory::map, router::sequencerOf);
    this.recoveries = new Recoveries(host, directory, config.cluster().directory());
    this.administration =
        new NodeAdministration(config.cluster(), directory, host, router, backups, node.failed());
  }

  @Override
  public void submit(ValidRequest request, Caller caller) {
    switch (request.kind()) {
      case RESUME, SEARCH, READ_EVENTS -> submitWide(request, caller);
      default -> submitToZone(request, caller);
    }
  }

  private void submitToZone(ValidRequest request, Caller caller) {
    if (request.level3Field().isEmpty()) {
      rerouter.submit(request, caller);
    } else {
      levels.pass(
          LogVersion.V8.level,
          request.level3Field(),
          caller,
          () -> rerouter.submit(request, caller));
    }
  }

  /** Takes a request that may concern many zones. */
  private void submitWide(ValidRequest valid, Caller caller) {
    if (isAboutQuarantine(valid.request())) {
      levels.pass(EraGrant.LEVEL, "quarantines", caller, () -> routeWide(valid, caller));
    } else {
      routeWide(valid, caller);
    }
  }

  private void routeWide(ValidRequest valid, Caller caller) {
    Request request = valid.request();
    if (request.hasResume() && !mayConcernItsGroup(request.getResume())) {
      caller.reply(UNKNOWN_GROUP);
    } else if (request.hasResume() && wouldLetOutAnInnerSitesZone(request.getResume())) {
      caller.reply(INNER_SITES_ZONE);
    } else if (request.hasSearch()) {
      gatherings.admit(
          request, /* groups= */ 1, /* relayed= */ 1, caller, it -> search(request, it));
    } else if (ClusterFeed.takes(request)) {
      List<Integer> groups =
          router.zones().groupsWithPrefix(ZonePrefix.of(request.getReadEvents()));
      int relayed = (int) groups.stream().filter(group -> !router.servesHere(group)).count();
      gatherings.admit(
          request, groups.size(), relayed, caller, it -> readEvents(request, it, feed::read));
    } else if (request.hasReadEvents()) {
      readEvents(request, caller, this::readZonesEvents);
    } else {
      Resume.Builder logged = request.getResume().toBuilder().clearInnerSites();
      rerouter.submit(ValidRequest.ofNode(request.toBuilder().setResume(logged).build()), caller);
    }
  }

  /** A token's limits narrow only the prefix, so it is this that keeps it out of other groups. */
  private boolean mayConcernItsGroup(Resume resume) {
    return router.zones().groupsWithPrefix(ZonePrefix.of(resume)).contains(resume.getGroup());
  }

  /** The group logs only the prefix, without the inner sites that the token leaves out. */
  private boolean wouldLetOutAnInnerSitesZone(Resume resume) {
    ZonePrefix allowed = ZonePrefix.of(resume);
    ZonePrefix logged = allowed.without(List.of());
    return router
        .zones()
        .keepsZone(resume.getGroup(), zone -> logged.covers(zone) && !allowed.covers(zone));
  }

  private static boolean isAboutQuarantine(Request request) {
    return request.hasResume() || request.getSearch().getSought() == Sought.QUARANTINES;
  }

  private void search(Request request, Caller caller) {
    Clock clock = new SystemClock();
    Executor soon = task -> relayLoop.after(SearchPage.POLL_MILLIS, task);
    new SearchPage(
            request,
            caller,
            router::zones,
            new MapCheck(nodeMap, clock),
            router::submit,
            searches,
            clock,
            soon)
        .begin();
  }

  private void readZonesEvents(Request request, Caller caller) {
    rerouter.submit(
        ValidRequest.ofNode(request),
        new FormerOwnerCheck(
            request, caller, router::zones, nodeMap::eraAboveSecondOwnersOf, router::submit));
  }

  private void readEvents(Request request, Caller caller, BiConsumer<Request, Caller> source) {
    boolean isProtobuf = node.directory().map().level() >= CursorFormat.PROTOBUF_LEVEL;
    ReadEvents.Builder read = request.getReadEvents().toBuilder().setProtobufCursors(isProtobuf);
    Request ofLevel = request.toBuilder().setReadEvents(read).build();
    new WaitingRead(ofLevel, caller, source, node.config().cluster().keepEvents(), node.clock())
        .begin();
  }

  @Override
  public void submitToGroup(ValidRequest search, Caller caller) {
    router.submit(search, caller);
  }

  @Override
  public HolderWaits holderWaits() {
    return host.holderWaits();
  }

  @Override
  public boolean mayAdmit(int requestBytes) {
    return host.mayAdmit(requestBytes);
  }

  @Override
  public Optional<String> arrivalObstacle() {
    return node.arrivalObstacle().or(host::arrivalObstacle);
  }

  @Override
  public NodeVersion version() {
    Program program = node.config().program();
    int level = node.directory().map().level();
    long behind = host.groups().stream().filter(group -> group.level() < level).count();
    return new NodeVersion(program.version(), program.highestLevel(), level, behind);
  }

  @Override
  public DiskUse diskUse() {
    Map<Integer, Long> groupBytes = new TreeMap<>();
    host.groups()
        .forEach(it -> groupBytes.put(it.number(), node.storage().storedBytes(it.number())));
    return new DiskUse(node.storage().space().spareBytes(), groupBytes);
  }

  @Override
  public ClusterMap clusterMap() {
    return map.get();
  }

  @Override
  public long mapVersion() {
    return map.version();
  }

  @Override
  public int sequencerOf(String zone) {
    return router.sequencerOf(router.zones().groupOf(zone));
  }

  @Override
  public int sequencerOf(Call answered) {
    return answered.hasDetour()
        ? router.sequencerOf(answered.routedGroup())
        : sequencerOf(answered.request().zone());
  }

  @Override
  public CompletableFuture<List<ReplicaState>> replicas() {
    return host.replicas();
  }

  @Override
  public CompletableFuture<Queues> sequencedQueues(ZonePrefix zonePrefix) {
    List<Integer> groups =
        router.zones().groupsWithPrefix(zonePrefix).stream().filter(this::sequences).toList();
    return QueueCensus.of(groups, zonePrefix, router::submit, new SystemClock());
  }

  private boolean sequences(int group) {
    HostedGroup hosted = host.group(group);
    return hosted != null && hosted.status().role() == Status.Role.SEQUENCER;
  }

  @Override
  public CompletableFuture<Optional<String>> findTrouble() {
    return host.findTrouble();
  }

  @Override
  public boolean isDoubted(int node) {
    return host.suspicions().isDoubted(new NodeId(node));
  }

  @Override
  public void onDoubt(IntConsumer listener) {
    host.suspicions().onDoubt(node -> listener.accept(node.number()));
  }

  @Override
  public List<NodeId> suspected() {
    NodeSuspicions suspicions = host.suspicions();
    return suspicions.watched().stream().filter(suspicions::isSuspected).toList();
  }

  @Override
  public boolean isServing() {
    return host.isServing() && takesTokens() && !relaying.isCutOff();
  }

  @Override
  public boolean isReady() {
    return host.isReady()
        && takesTokens()
        && host.groups().stream()
            .noneMatch(group -> group.status().ready() && group.unconfirmed().isPresent());
  }

  private boolean takesTokens() {
    return tokens == null || tokens.isCurrent();
  }

  @Override
  public CompletableFuture<RecoveryResult> recover(RecoveryOrder order) {
    return recoveries.carryOut(order);
  }

  @Override
  public CompletableFuture<Snapshot> backUp(int group, Optional<Bearer> bearer) {
    if (host.isFenced()) {
      return CompletableFuture.failedFuture(new IllegalStateException("This node is fenced."));
    }
    HostedGroup hosted = router.zones().hasGroup(group) ? host.group(group) : null;
    return hosted == null
        ? CompletableFuture.failedFuture(
            new IllegalStateException("This node has no replica of that group."))
        : CurrentSnapshot.of(hosted, bearer);
  }

  @Override
  public List<CopyState> copies() {
    return host.copies().work().copies();
  }

  @Override
  public CompletableFuture<FrozenCopy> backUpCopy(int group, boolean mustBeCurrent) {
    if (host.isFenced()) {
      return CompletableFuture.failedFuture(new IllegalStateException("This node is fenced."));
    }
    return mustBeCurrent
        ? CopyFreezer.whenCurrent(node, host.copies(), group, router::submit)
        : CopyFreezer.asItIs(node, host.copies(), group);
  }

  @Override
  public int splitsOf(int group) {
    HostedGroup hosted = router.zones().hasGroup(group) ? host.group(group) : null;
    return hosted == null ? 0 : hosted.splits();
  }

  @Override
  public int levelOf(int group) {
    HostedGroup hosted = host.group(group);
    return hosted == null ? node.config().program().highestLevel() : hosted.level();
  }

  @Override
  public Administration administration() {
    return administration;
  }
}
