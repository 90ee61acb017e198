package io.viewq.cli;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.api.ClientPorts;
import io.viewq.api.backend.Administration;
import io.viewq.api.backend.Awaited;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.api.backend.LeftOutEvents;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.api.backend.RecoveryResult;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.log.Mark;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.rows.MemoryStore;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A node's real client ports, in front of answers that a test sets. */
final class ScriptedNode implements Backend, AutoCloseable {
  static final String CLUSTER_ID = "test";

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  PrometheusRegistry metrics;
  private ClientPorts ports;

  int port;
  volatile ClusterMap map = ClusterMap.newBuilder().setClusterId(CLUSTER_ID).build();

  /** If set, clients get this map, while the node's own survey goes by {@link #map}. */
  volatile ClusterMap mapForClients;

  volatile Status status = Status.STARTING;

  /** Empty while it is that of the zones' group. */
  volatile Optional<Status> directoryStatus = Optional.empty();

  volatile boolean isDirectoryBehind;
  volatile boolean isDirectoryEmpty;
  volatile boolean isQuarantined;
  volatile Map<String, List<String>> leftOutLines = Map.of();
  volatile Awaited awaited = Awaited.OTHER;
  volatile Optional<String> trouble = Optional.empty();
  volatile List<NodeId> suspected = List.of();
  volatile Map<Integer, String> refusals = Map.of();
  volatile Optional<Mark> logEnd = Optional.empty();
  volatile Function<RecoveryOrder, List<Integer>> onRecover = _ -> List.of();
  volatile Runnable onReadingMap = () -> {};
  volatile List<MapChange> changesUnderWay = List.of();
  volatile List<SeenView> recentViews = List.of();
  volatile Request lastRequest;
  final AtomicLong highestSeq = new AtomicLong();

  /** The answer to all but the opening of a session; null for none. */
  volatile Reply reply;

  /** Whether a {@code resolve} says "not applied", instead of getting the {@link #reply}. */
  volatile boolean abortsOnResolve;

  /** Answers that come first, one for each request, openings included. */
  final Queue<Reply> firstReplies = new ConcurrentLinkedQueue<>();

  ScriptedNode() throws IOException {
    while (ports == null) {
      try (var probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        port = probe.getLocalPort();
      }
      metrics = new PrometheusRegistry();
      try {
        ports = ClientPorts.open("127.0.0.1", port, this, metrics, loops, null);
      } catch (IOException nextPortTaken) {
        // Try another pair.
      }
    }
  }

  @Override
  public void submit(ValidRequest request, Caller caller) {
    highestSeq.accumulateAndGet(request.request().getWrite().getSeq(), Math::max);
    Reply first = firstReplies.poll();
    if (first != null) {
      caller.reply(first);
    } else if (request.request().hasOpenSession()) {
      caller.reply(
          Reply.newBuilder().setSessionOpened(SessionOpened.newBuilder().setSession("s")).build());
    } else if (request.request().hasResolve() && abortsOnResolve) {
      caller.reply(Reply.newBuilder().setResolved(Resolved.getDefaultInstance()).build());
    } else if (reply != null) {
      lastRequest = request.request();
      caller.reply(reply);
    }
  }

  @Override
  public ClusterMap clusterMap() {
    return mapForClients != null && loops.next().inEventLoop() ? mapForClients : map;
  }

  @Override
  public int sequencerOf(String zone) {
    return 0;
  }

  @Override
  public CompletableFuture<List<ReplicaState>> replicas() {
    return CompletableFuture.completedFuture(
        List.of(
            new ReplicaState(0, status, Checkpoint.ORIGIN, logEnd, recentViews)
                .awaiting(awaited)
                .withQuarantine(isQuarantined)));
  }

  @Override
  public CompletableFuture<Optional<String>> findTrouble() {
    return CompletableFuture.completedFuture(trouble);
  }

  @Override
  public List<NodeId> suspected() {
    return suspected;
  }

  @Override
  public boolean isReady() {
    return status.ready();
  }

  @Override
  public CompletableFuture<Snapshot> backUp(int group, Optional<Bearer> bearer) {
    return CompletableFuture.completedFuture(new MemoryStore().snapshot());
  }

  @Override
  public CompletableFuture<RecoveryResult> recover(RecoveryOrder order) {
    return CompletableFuture.completedFuture(new RecoveryResult(onRecover.apply(order), refusals));
  }

  @Override
  public void close() {
    if (!loops.isShuttingDown()) {
      ports.close();
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  @Override
  public Administration administration() {
    return new ScriptedDirectory();
  }

  private final class ScriptedDirectory implements Administration {
    @Override
    public CompletableFuture<List<String>> tasksSetAside() {
      return CompletableFuture.completedFuture(List.copyOf(leftOutLines.keySet()));
    }

    @Override
    public CompletableFuture<LeftOutEvents> leftOutEvents(String path) {
      return CompletableFuture.completedFuture(new LeftOutEvents(leftOutLines.get(path), true));
    }

    @Override
    public MapPage map() {
      onReadingMap.run();
      // Ports that the system chose may be too close together for a cluster's.
      List<Address> addresses =
          map.getNodesList().stream()
              .limit(5)
              .map(node -> new Address("127.0.0." + node.getNumber(), 7400))
              .toList();
      Duration any = Duration.ofMinutes(10);
      ClusterConfig cluster =
          new ClusterConfig(1, addresses, 1, addresses.size(), any, any, Protection.LOOPBACK);
      Topology whole = Topology.of(cluster);
      for (MapChange change : changesUnderWay) {
        whole = new Editor(cluster).apply(whole, Proposal.of(change));
      }
      return MapPage.of(cluster, whole);
    }

    @Override
    public CompletableFuture<Optional<ReplicaState>> replica() {
      return CompletableFuture.completedFuture(
          Optional.of(
              new ReplicaState(
                  1,
                  isDirectoryBehind ? Status.STARTING : directoryStatus.orElse(status),
                  Checkpoint.ORIGIN,
                  logEnd.filter(_ -> !isDirectoryEmpty),
                  List.of())));
    }

    @Override
    public CompletableFuture<ForgottenPage> forgotten() {
      return CompletableFuture.completedFuture(
          new ForgottenPage(
              new NodeId(map.getNode()),
              /* directoryEra= */ 0,
              /* fenced= */ false,
              List.of(),
              List.of(),
              List.of()));
    }

    @Override
    public CompletableFuture<List<String>> discard() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Optional<Origin.Founder> founder() {
      return Optional.empty();
    }

    @Override
    public CompletableFuture<ProposalResult> propose(Proposal proposal) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void permitFounding() {
      throw new UnsupportedOperationException();
    }
  }
}
