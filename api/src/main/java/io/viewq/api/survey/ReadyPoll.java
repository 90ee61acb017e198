package io.viewq.api.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.viewq.cluster.config.Locator;
import io.viewq.cluster.security.Tls;
import io.viewq.cluster.topology.Member;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.NodeAddress;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks other nodes whether they are ready, for a node that has not started. */
public final class ReadyPoll {
  private record Page(boolean ready) {}

  private ReadyPoll() {}

  /** Blocks, and returns those whose replicas all serve. */
  public static Set<NodeId> ask(List<Member> nodes, @Nullable Tls tls) {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try {
      List<CompletableFuture<Optional<NodeId>>> asked =
          nodes.stream().map(node -> ask(node, tls, loop)).toList();
      return asked.stream().flatMap(it -> it.join().stream()).collect(toSet());
    } finally {
      loop.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
    }
  }

  private static CompletableFuture<Optional<NodeId>> ask(
      Member node, @Nullable Tls tls, EventLoopGroup loop) {
    NodeAddress address =
        NodeAddress.newBuilder()
            .setNumber(node.node().number())
            .setHost(node.address().host())
            .setPort(node.address().port())
            .build();
    return new PageRequest<>(address, "/ready", Page.class, /* token= */ "", tls)
        .start(loop, Locator.SHARED)
        .handle((page, _) -> Optional.ofNullable(page).filter(Page::ready).map(_ -> node.node()));
  }
}
