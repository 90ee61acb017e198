package io.viewq.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.group.EntryMemory;
import io.viewq.node.balance.Balancer;
import io.viewq.node.host.Host;
import io.viewq.node.host.HostContext;
import io.viewq.node.host.HostThreads;
import io.viewq.node.host.HostTuning;
import io.viewq.node.host.HostedReplicas;
import io.viewq.node.relay.LocalReplicas;
import io.viewq.node.relay.Rerouter;
import io.viewq.node.relay.Router;
import io.viewq.node.standby.StandbyMeans;
import io.viewq.service.Call;
import io.viewq.service.Caller;
import io.viewq.service.holders.HolderCommands;
import io.viewq.state.DispatchConfig;
import io.viewq.state.levels.Program;
import io.viewq.state.validation.ValidRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of the server on a node: the real {@link Host} and {@link Router}, in simulated
 * surroundings.
 */
final class SimulatedProcess {
  private static final int USUAL_CPU_MICROS = 40;
  private static final int SPOOL_FILE_BYTES = 2 << 10;
  private static final MemoryPlan MEMORY = new MemoryPlan(4L << 30);

  /** Runs are short, and their loads small. */
  private static final Balancer.Tuning EAGER = new Balancer.Tuning(1_000, 2);

  final Node node;
  final Program program;
  final Lane ordering;
  final Lane detecting;
  final Lane storing;
  final Lane clients;
  final SimulatedStorage storage;
  final SimulatedPeers peers;
  final @Nullable PeersByName named;
  final ObservedReplicas replicas;
  final Host host;
  final SimulatedRelayLinks relayLinks;
  final SimulatedRelayLinks standbyLinks;
  private final LocalReplicas own;
  private final @Nullable Router router;
  private final @Nullable Rerouter rerouter;
  private final List<Lane> lanes = new ArrayList<>();
  private final HolderCommands intake;
  private final @Nullable ProcessDirectory directory;
  private boolean alive;
  private boolean retiring;
  private boolean isApplyBlocked;
  private long applyBlockedMillis;

  SimulatedProcess(Node node) throws IOException {
    this.node = node;
    program = node.installed();
    ordering = newCpuLane();
    detecting = newCpuLane();
    clients = newCpuLane();
    storing = newDiskLane();
    int applyMicros = node.dice.chance(0.1) ? node.dice.spread(100, 10_000) : USUAL_CPU_MICROS;
    SimulatedWorkers appliers = new SimulatedWorkers(newLane(Lane.Kind.APPLY, applyMicros));
    storage = new SimulatedStorage(this);
    peers = new SimulatedPeers(this);
    replicas = new ObservedReplicas(this);
    RegistryClient maps = new RegistryClient(this);
    ClusterConfig settings = node.hasFiles() ? node.files().config().cluster() : node.config;
    NodeConfig config = new NodeConfig(node.name(), settings, program);
    directory = node.hasFiles() ? new ProcessDirectory(this, config) : null;
    named = node.hasFiles() ? new PeersByName(this, peers) : null;
    standbyLinks = new SimulatedRelayLinks(node, newCpuLane(), other -> other.standbyLinks);
    HostContext surroundings =
        new HostContext(
            config,
            drawTuning(),
            new HostThreads(
                ordering,
                detecting,
                appliers,
                new SimulatedWatchdog(this, newCpuLane()),
                node::isStarved),
            named == null ? peers : named,
            new StandbyMeans(
                standbyLinks, standbyLinks.lane, node.disk, newDiskLane(), SPOOL_FILE_BYTES),
            storage,
            directory == null ? maps : directory.directory,
            directory == null ? new SimulatedFoundings(this) : directory.founded,
            node.clock,
            () -> node.dice.fork().generator(),
            node.dice.generator().nextLong(),
            directory == null ? replicas : directory.tap(),
            node::fail);
    host = new Host(surroundings);
    own = new ObservedAnswers(node, new HostedReplicas(host));
    relayLinks = new SimulatedRelayLinks(node, newCpuLane(), other -> other.relayLinks);
    router = node.cluster.setup().isRelayed() && directory == null ? startRouter(config) : null;
    rerouter =
        router == null || node.cluster.setup().sites().isEmpty()
            ? null
            : new Rerouter(router, node.clock, relayLinks.lane);
    if (router != null && !node.cluster.setup().sites().isEmpty()) {
      new Balancer(EAGER, surroundings, host, router::submit, relayLinks.lane).start();
    }
    intake = host.holderWaits().newIntake();
    clients.every(HolderCommands.PERIOD_MILLIS, this::noteAllRead);
    if (directory == null) {
      maps.start();
    } else {
      directory.start(host);
    }
    alive = true;
    wake();
  }

  private Router startRouter(NodeConfig config) {
    Router started =
        new Router(config, node::map, own, MEMORY, node.clock, relayLinks.lane, relayLinks);
    host.passWaitsTo((claim, caller) -> started.submit(claim, ObservedAnswers.original(caller)));
    return started;
  }

  private HostTuning drawTuning() {
    Setup setup = node.cluster.setup();
    // Half of the pools are small enough for groups to take turns and to read entries again,
    // and for a slow disk to stop the reading of links.
    long poolBytes = node.dice.chance(0.5) ? setup.tuning().windowBytes() : 64 << 20;
    return new HostTuning(
        MEMORY,
        new EntryMemory(poolBytes, poolBytes, poolBytes),
        /* unsyncedBytes= */ poolBytes,
        setup.cacheBytes(),
        setup.tuning(),
        this::drawDispatch,
        /* transferSlots= */ 1,
        setup.saveMillis());
  }

  private DispatchConfig drawDispatch(int group, long cacheBytes) {
    ClusterConfig cluster = node.cluster.config;
    return new DispatchConfig(
        cluster.id(),
        group,
        cluster.retryWindow().toMillis(),
        cluster.keepFinished().toMillis(),
        node.cluster.setup().entryLimits(),
        cacheBytes,
        // Its entries are small, so it would otherwise never crash with rows spilled.
        /* overrunBytes= */ node.dice.chance(0.5) ? 0 : DispatchConfig.OVERRUN_BYTES,
        /* hashSalt= */ node.dice.generator().nextLong(),
        /* keepEventsMillis= */ cluster.keepFinished().toMillis(),
        program);
  }

  ProcessDirectory directory() {
    return requireNonNull(directory);
  }

  Lane newCpuLane() {
    return newLane(Lane.Kind.CPU, USUAL_CPU_MICROS);
  }

  Lane newDiskLane() {
    return newLane(Lane.Kind.DISK, node.cluster.setup().syncMicros());
  }

  private Lane newLane(Lane.Kind kind, int usualMicros) {
    Lane lane = new Lane(this, kind, usualMicros);
    lanes.add(lane);
    return lane;
  }

  /** For the clients' lane. See {@link Node#submit}. */
  void submit(int group, ValidRequest request, Caller caller) {

    if (rerouter != null) {
      rerouter.submit(request, intake.watch(Call.of(request, caller)));
    } else if (router != null) {
      router.submit(request, intake.watch(Call.of(request, caller)));
    } else if (own.holds(group)) {
      own.submit(group, request, intake.watch(Call.of(request, caller)));
    }
  }

  /** The requests that have arrived so far are ahead of the report in the lane. */
  private void noteAllRead() {
    long nowMillis = node.clock.monotonicMillis();
    clients.execute(() -> intake.readUpTo(nowMillis));
  }

  long passedOn() {
    return router == null ? 0 : router.passedOn();
  }

  boolean isAlive() {
    return alive;
  }

  boolean mayRun(Lane.Kind kind) {
    return alive && !node.isBlocked(kind);
  }

  void ifAlive(Runnable action) {
    if (alive) {
      action.run();
    }
  }

  /** Whether nothing has held the apply thread up since that simulated time. */
  boolean couldApplySince(long millis) {
    return !isApplyBlocked && applyBlockedMillis < millis;
  }

  /** Excuses the requests that are under way, which the failed dispatcher may have had. */
  void failedToApply() {
    applyBlockedMillis = node.world.scheduler().nowMillis();
  }

  /** Call it whenever a fault begins or ends. */
  void wake() {
    if (isApplyBlocked) {
      applyBlockedMillis = node.world.scheduler().nowMillis();
    }
    isApplyBlocked = node.isBlocked(Lane.Kind.APPLY);
    lanes.forEach(Lane::resume);
  }

  void stop(boolean isSilent) {
    alive = false;
    relayLinks.stop(isSilent);
    standbyLinks.stop(isSilent);
    storage.stop();
    replicas.stop();
  }

  boolean isRetiring() {
    return retiring;
  }

  void retire() {
    retiring = true;
    var _ = host.retire();
  }
}
