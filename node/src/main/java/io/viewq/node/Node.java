package io.viewq.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.api.ClientPorts;
import io.viewq.api.backend.Backend;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Sizing;
import io.viewq.cluster.security.LoadingSecurity;
import io.viewq.cluster.security.NodeSecurity;
import io.viewq.cluster.security.Renewal;
import io.viewq.cluster.security.TokenVerifier;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.SiteNames;
import io.viewq.group.Clock;
import io.viewq.group.View;
import io.viewq.loop.IoLoop;
import io.viewq.loop.ReadInterval;
import io.viewq.loop.SyncPace;
import io.viewq.loop.SystemClock;
import io.viewq.loop.Threads;
import io.viewq.node.backup.LastBackups;
import io.viewq.node.balance.Balancer;
import io.viewq.node.directory.Directory;
import io.viewq.node.directory.FoundingPermit;
import io.viewq.node.directory.FoundingRecord;
import io.viewq.node.directory.MapCache;
import io.viewq.node.directory.MapSeed;
import io.viewq.node.directory.ReportedFoundings;
import io.viewq.node.directory.SocketDirectoryLinks;
import io.viewq.node.host.Host;
import io.viewq.node.host.HostContext;
import io.viewq.node.host.HostTuning;
import io.viewq.node.host.HostedReplicas;
import io.viewq.node.host.ReplicaTap;
import io.viewq.node.peer.PeerIdentity;
import io.viewq.node.peer.PeerPort;
import io.viewq.node.peer.Purpose;
import io.viewq.node.peer.SavedAddresses;
import io.viewq.node.peer.SocketRelayLinks;
import io.viewq.node.relay.Router;
import io.viewq.node.relay.SavedHolderZones;
import io.viewq.node.standby.StandbyMeans;
import io.viewq.protocol.AddressBook;
import io.viewq.rows.ChangedSettingException;
import io.viewq.state.levels.LevelException;
import io.viewq.storage.NodeStorage;
import io.viewq.storage.Staging;
import io.viewq.storage.StorageConfig;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: its parts, and the order in which they start and stop. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private static final int HANDOVER_MILLIS = 2_000;
  private static final int CHECKPOINT_MILLIS = 10_000;
  private static final int CLOSE_MILLIS = 15_000;
  private static final int SPOOL_FILE_BYTES = 8 << 20;

  private final NodeConfig config;
  private final Deque<Runnable> closers;
  private final Consumer<Throwable> failed;
  private final SocketDirectoryLinks directoryLinks;
  private final Directory directory;
  private final HostRuntime runtime;
  private final Host host;
  private final SocketRelayLinks relayLinks;
  private final SocketRelayLinks standbyLinks;
  private final Router router;
  private final Backend backend;
  private final ClientPorts clientPorts;

  /**
   * Recovers the data directory and begins to serve. The node is ready once it has found its peers.
   *
   * @param places its state is brought up to date first
   * @param failed told, on any thread, of a bug, a broken disk or a {@link Removal}. It must end
   *     the process: to the rest of the cluster that is only a crash, while going on might give a
   *     wrong answer
   * @throws IOException with a message for the operator, if the directory or a port cannot be had
   * @throws NeedsFrozenRelease once all is closed again, if the data is too old for this release
   */
  public static Node start(
      NodeConfig config, NodePlaces places, Sizing sizing, Consumer<Throwable> failed)
      throws IOException {
    Path data = places.data();
    places.bringStateUpToDate(new Owner(config.cluster().name(), config.self()));
    Removal.requireNone(config.self(), data);
    OldData old = new OldData(config, places, failed);
    old.checkLevel();
    Deque<Runnable> closers = new ArrayDeque<>();
    try {
      return new Node(config, places, old, sizing, failed, closers);
    } catch (IOException | ConfigException | LevelException | NeedsFrozenRelease e) {
      closers.forEach(Runnable::run);
      throw e;
    } catch (ChangedSettingException e) {
      closers.forEach(Runnable::run);
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
  }

  private Node(
      NodeConfig config,
      NodePlaces places,
      OldData old,
      Sizing sizing,
      Consumer<Throwable> failed,
      Deque<Runnable> closers)
      throws IOException {
    this.config = config;
    this.closers = closers;
    this.failed = failed;
    Clock clock = new SystemClock();
    Path data = places.data();

    // Loading TLS takes about as long as reading a full log, so a restart does both at once.
    LoadingSecurity loading = new LoadingSecurity(places.home(), places.state(), config);
    closers.push(loading::close);
    if (Files.notExists(data)) {
      var _ = loading.await(); // A first start with unfit keys leaves nothing behind.
    }

    IoLoop ordering = new IoLoop("ordering", failed);
    closers.push(ordering::close);

    Owner owner = new Owner(config.cluster().name(), config.self());
    NodeStorage storage =
        NodeStorage.open(
            new StorageConfig(data, owner, Sizing.logBytes()).withHome(places.state()),
            clock,
            ordering,
            failed);
    closers.push(storage::close);
    LOG.info(
        "{} has its data in {} ({}: {})",
        owner,
        data,
        storage.directory().standing(),
        storage.directory().reason());
    SetAsideWatch setAside = new SetAsideWatch(storage, data);
    NodeSecurity security = loading.await();

    MapCache cache =
        new MapCache(config, new MapSeed(places.state(), config.cluster().name()), storage.files());
    if (cache.get().find(config.self()).isEmpty()) {
      throw new ConfigException(
          config.self() + " has been removed from the cluster. " + Member.ADVICE_IF_REMOVED);
    }
    old.checkGroups(storage);
    if (holdsHistory(storage)) {
      cache.noteHistory();
    }
    PeerIdentity identity =
        new PeerIdentity(
            config, new SecureRandom().nextLong(), security == null ? null : security.tls(), cache);
    identity
        .removals()
        .onRemoval(
            teller ->
                failed.accept(Removal.recorded(config.self(), teller, storage.removalFile())));
    FoundingPermit permit =
        new FoundingPermit(config.cluster(), Staging.createdMillis(data), clock);
    IoLoop directoryLoop = new IoLoop("directory", failed);
    closers.push(directoryLoop::close);
    directoryLinks = new SocketDirectoryLinks(identity, directoryLoop);
    directory =
        new Directory(
            config,
            cache,
            permit,
            storage,
            clock,
            directoryLoop,
            directoryLinks,
            identity.process());
    RevocationCheck revocations = security == null ? null : followRevocations(security.tokens());
    SavedAddresses addresses = new SavedAddresses(AddressBook.SHARED, storage.addressFile(), cache);
    directory.every(SavedAddresses.PERIOD_MILLIS, addresses::update);
    ReportedFoundings founded =
        new ReportedFoundings(config.self(), readFounded(places.state(), storage, data), cache);
    directory.watch(_ -> founded.check());
    IoLoop standby = new IoLoop("standby", failed);
    closers.push(standby::close);
    standbyLinks = new SocketRelayLinks(identity, Purpose.STANDBY, standby);
    IoLoop spool = new IoLoop("spool", failed);
    closers.push(spool::close);

    runtime = new HostRuntime(identity, ordering, sizing, failed);
    closers.push(runtime::close);
    HostContext context =
        new HostContext(
            config,
            HostTuning.of(config.cluster(), sizing.memory()),
            runtime.threads(),
            runtime.peers(),
            new StandbyMeans(standbyLinks, standby, storage.files(), spool, SPOOL_FILE_BYTES),
            storage,
            directory,
            founded,
            clock,
            () -> new SplittableRandom(new SecureRandom().nextLong()),
            identity.process(),
            ReplicaTap.NONE,
            failed);
    host = new Host(context);
    IoLoop relay = new IoLoop("relay", failed);
    closers.push(relay::close);
    relayLinks = new SocketRelayLinks(identity, relay);
    router =
        new Router(
            config, cache, new HostedReplicas(host), sizing.memory(), clock, relay, relayLinks);
    SavedHolderZones holderZones = router.keepHolderZonesIn(storage.holderZonesFile());
    directory.every(SavedHolderZones.PERIOD_MILLIS, holderZones::update);
    host.passWaitsTo(router::submit);
    new Balancer(Balancer.Tuning.DEFAULT, context, host, router::submit, directory.scheduler())
        .start();
    TokenVerifier tokens = security == null ? null : security.tokens();
    RelayCheck relaying =
        new RelayCheck(() -> !cache.get().dataGroupsSeating(config.self()).isEmpty(), newScout());
    directory.every(RelayCheck.PERIOD_MILLIS, relaying::check);
    LastBackups backups = new LastBackups(config.self(), cache, clock, storage.lastBackupsFile());
    directory.every(LastBackups.PERIOD_MILLIS, backups::save);
    backend = new NodeBackend(host, router, context, directory, tokens, relaying, backups, relay);

    closers.push(PeerPort.open(identity, this::acceptorFor, failed)::close);
    ReadInterval interval = new ReadInterval(host::requests, InstantSource.system());
    SyncPace syncs = new SyncPace(interval::nanos, System::nanoTime, ordering::wakeWithin);
    storage.directory().log().setPace(syncs::tryBegin);
    EventLoopGroup loops =
        Threads.startPacedLoops("client", sizing.clientThreads(), interval::nanosToNextRead);
    closers.push(() -> loops.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly());
    Address address = config.address();
    String listenHost = config.local(address.port()).getHostString();
    PrometheusRegistry metrics = NodeMetrics.of(host, router, storage, directory);
    NodeMetrics.addSetAside(metrics, setAside);
    NodeMetrics.addBackups(metrics, backups);
    StandbyMetrics.addTo(metrics, host.suspicions().self(), host.copies().work(), directory::map);
    directory.every(SetAsideWatch.PERIOD_MILLIS, setAside::check);
    if (revocations != null) {
      GroupProbe probe = newScout();
      directory.every(
          RevocationCheck.PERIOD_MILLIS, () -> revocations.check(probe, router::submit));
    }
    if (security != null) {
      keepCurrent(security, metrics);
    }
    ClientPorts.Secured secured =
        security == null ? null : new ClientPorts.Secured(security, sizing.handshakeThreads());
    clientPorts = ClientPorts.open(listenHost, address.port(), backend, metrics, loops, secured);
    interval.countConnectionsWith(clientPorts::openConnections);

    runtime.start();
    relay.start();
    standby.start();
    spool.start();
    directory.start(host::follow, host::groupsWithData);
    directoryLoop.start();
    LOG.info(
        "{} serves {} on {}, the native protocol on port {} and its peers on port {}",
        config.self(),
        security == null ? "HTTP" : "HTTPS",
        address,
        address.nativePort(),
        address.peerPort());
  }

  public Backend backend() {
    return backend;
  }

  /**
   * Hands this node's groups over, lets its requests finish, saves its state and closes it. If a
   * disk holds that up it returns all the same, and the process should end.
   */
  public void stop() {
    LOG.info("stopping");
    BooleanSupplier handedOver = host.retire();
    clientPorts.stopAccepting();
    if (config.cluster().replicas() > 1) {
      if (!await(handedOver, HANDOVER_MILLIS)) {
        LOG.warn("some groups found no other sequencer in time");
      }
      clientPorts.seeOff();
    }
    clientPorts.close();
    CompletableFuture<Void> checkpoint = host.checkpoint();
    if (!await(checkpoint::isDone, CHECKPOINT_MILLIS)) {
      LOG.warn("the store was not saved in time; the next start will replay more of the log");
    }
    // A thread that waits for a full or stalled disk never ends, and the parts wait for their
    // threads.
    Thread closing = Threads.create("close", this::closeParts, failed);
    closing.start();
    if (await(() -> !closing.isAlive(), CLOSE_MILLIS)) {
      LOG.info("stopped");
    } else {
      LOG.warn(
          "stopped without waiting longer for the disk; nothing that was acknowledged is lost");
    }
  }

  /** Closes the node at once. It loses nothing, but its groups must notice that it has gone. */
  @Override
  public void close() {
    if (!closers.isEmpty()) {
      clientPorts.close();
      closeParts();
    }
  }

  private static boolean holdsHistory(NodeStorage storage) {
    return storage.recoveredGroups().stream()
        .flatMap(group -> storage.store(group).checkpoint().view().stream())
        .anyMatch(View::founded);
  }

  private FoundingRecord readFounded(Path state, NodeStorage storage, Path data) {
    ClusterConfig cluster = config.cluster();
    boolean isBlank = storage.directory().standing() == DiskCondition.BLANK;
    boolean hasRows =
        storage.recoveredGroups().stream()
            .anyMatch(group -> storage.store(group).checkpoint().index() > 0);
    // A node that a restore left out must not veto the others. It founds nothing by itself.
    boolean mayHaveServed = cluster.mayHaveServed() && !cluster.isRestored();
    FoundingRecord founded =
        new FoundingRecord(state, cluster.name(), mayHaveServed, directory::execute);
    directory.every(FoundingRecord.RETRY_MILLIS, founded::save);
    if (storage.directory().admissions().isSubstitute() && !cluster.isRestored()) {
      // The record is gone, if the node's files were installed anew, but no group admits a disk
      // before the cluster has been founded.
      var _ = founded.add(cluster.directory());
    }
    if (founded.hasServed() && isBlank) {
      LOG.warn(
          "{} has served before, but starts with no data in {}. If the path is wrong or its disk"
              + " is not mounted, stop the node and start it on the right one. Otherwise it copies"
              + " its groups from the nodes that have them",
          config.self(),
          data);
    } else if (mayHaveServed && !founded.hasServed() && !hasRows) {
      LOG.warn(
          "an earlier release wrote the node.toml of {}, so the node takes it that it has served"
              + " before, but it starts with no data in {}. If the path is wrong or its disk is not"
              + " mounted, stop the node and start it on the right one. Only if the cluster has"
              + " never served, set 'version = 2' in every node.toml, start the nodes again, and run"
              + " 'viewq cluster found'",
          config.self(),
          data);
    }
    return founded;
  }

  private RevocationCheck followRevocations(TokenVerifier tokens) {
    directory.watch(map -> tokens.revoke(map.revoked()));
    directory.watch(map -> tokens.setSites(SiteNames.withThoseUnderWay(map)));
    RevocationCheck revocations = new RevocationCheck(directory, tokens);
    directory.setRevocations(revocations);
    return revocations;
  }

  /** Renewed certificates take effect without a restart. */
  private void keepCurrent(NodeSecurity security, PrometheusRegistry metrics) {
    directory.every(Renewal.PERIOD_MILLIS, security.renewal()::check);
    NodeMetrics.addCertificate(metrics, security.renewal());
  }

  private GroupProbe newScout() {
    return new GroupProbe(router::zones, new HostedReplicas(host)::serves, router::submit);
  }

  private void closeParts() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }

  private PeerPort.Acceptor acceptorFor(Purpose purpose) {
    return switch (purpose) {
      case DATA -> runtime.peers().dataAcceptor();
      case HEARTBEAT -> runtime.peers().heartbeatAcceptor();
      case LIFELINE -> runtime.peers().lifelineAcceptor();
      case RELAY -> relayLinks.acceptor();
      case STANDBY -> standbyLinks.acceptor();
      case DIRECTORY -> directoryLinks.acceptor(directory::accept);
    };
  }

  private static boolean await(BooleanSupplier condition, int limitMillis) {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(limitMillis);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
    }
    return true;
  }
}
