package io.viewq.api.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toMap;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.DiskUse;
import io.viewq.cluster.config.Locator;
import io.viewq.cluster.security.Tls;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A node's part in surveys: it answers them, and makes them on a thread that starts if needed. */
public final class Surveyor implements AutoCloseable {
  private record DiskPage(long spareBytes, List<Group> groups) {
    record Group(int group, long bytes) {}

    DiskUse use() {
      return new DiskUse(spareBytes, groups.stream().collect(toMap(Group::group, Group::bytes)));
    }
  }

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("survey", /* daemon= */ true), EpollIoHandler.newFactory());
  private final Backend backend;
  private final Reporter reporter;
  private final @Nullable Tls tls;

  /**
   * By the sites whose standbys they leave out. Nodes tell a round only what its token may see, so
   * only tokens that see the same can share one.
   */
  private final Map<List<String>, Survey> surveys = new ConcurrentHashMap<>();

  /** Takes null for the TLS of a cluster that has none. */
  public Surveyor(Backend backend, PrometheusRegistry registry, @Nullable Tls tls) {
    this.backend = backend;
    this.tls = tls;
    this.reporter = new Reporter(backend, registry);
  }

  /** Returns this node's report, as JSON. */
  public CompletableFuture<byte[]> report(ZonePrefix zones) {
    return reporter.report(zones).thenApplyAsync(Json.MAPPER::writeValueAsBytes);
  }

  /** Returns the cluster's overview as JSON, asking the other nodes with a token that may. */
  public CompletableFuture<byte[]> overview(String token, ZonePrefix zones) {
    return CompletableFuture.completedFuture(token).thenComposeAsync(it -> join(it, zones));
  }

  /** Returns the standbys' condition as JSON, asking their keepers with a token that may. */
  public CompletableFuture<byte[]> standbys(String token, ZonePrefix zones) {
    return CompletableFuture.completedFuture(token)
        .thenComposeAsync(
            it -> {
              Topology map = backend.administration().map().map();
              return surveyFor(map, zones).standbys(backend.clusterMap(), map, it, zones);
            });
  }

  /** Returns the disks of those of the nodes that answer, asking with a token that may. */
  public CompletableFuture<Map<NodeId, DiskUse>> disksOf(Set<NodeId> nodes, String token) {
    ClusterMap map = backend.clusterMap();
    Map<NodeId, DiskUse> disks = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> asked = new ArrayList<>();
    for (NodeAddress node : map.getNodesList()) {
      NodeId name = new NodeId(node.getNumber());
      if (nodes.contains(name)) {
        CompletableFuture<DiskUse> disk =
            node.getNumber() == map.getNode()
                ? CompletableFuture.supplyAsync(backend::diskUse)
                : ask(node, "/v1/node/disk", DiskPage.class, token).thenApply(DiskPage::use);
        asked.add(disk.thenAccept(use -> disks.put(name, use)));
      }
    }
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> disks);
  }

  private <T> CompletableFuture<T> ask(NodeAddress node, String path, Class<T> type, String token) {
    return new PageRequest<>(node, path, type, token, tls).start(loop, Locator.SHARED);
  }

  private CompletableFuture<byte[]> join(String token, ZonePrefix zones) {
    Topology map = backend.administration().map().map();
    return surveyFor(map, zones).overview(backend.clusterMap(), Roles.of(map, zones), token);
  }

  private Survey surveyFor(Topology map, ZonePrefix zones) {
    surveys.values().removeIf(Survey::isIdle);
    return surveys.computeIfAbsent(
        Standbys.sitesOf(map).stream()
            .map(Site::name)
            .filter(it -> !zones.overlapsSite(it))
            .toList(),
        _ ->
            new Survey(
                (node, token) -> ask(node, "/v1/node/report", SurveyReport.class, token),
                () -> NANOSECONDS.toMillis(System.nanoTime())));
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
  }
}
