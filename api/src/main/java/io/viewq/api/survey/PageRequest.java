package io.viewq.api.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.NetUtil;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.Locator;
import io.viewq.cluster.security.Tls;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request for a page of another node. It has a connection of its own, so a node keeps none to
 * the cluster at large. It carries the viewer's token, so it opens no door that was not open.
 */
final class PageRequest<T> extends SimpleChannelInboundHandler<FullHttpResponse> {
  private static final long PATIENCE_MILLIS = 1_500;
  private static final int MAX_REPORT_BYTES = 4 << 20;

  private final NodeAddress node;
  private final Address address;
  private final String token;
  private final @Nullable Tls tls;
  private final String path;
  private final Class<T> type;
  private final CompletableFuture<T> report = new CompletableFuture<>();

  PageRequest(NodeAddress node, String path, Class<T> type, String token, @Nullable Tls tls) {
    this.path = path;
    this.type = type;
    this.node = node;
    this.address = new Address(node.getHost(), node.getPort());
    this.token = token;
    this.tls = tls;
  }

  CompletableFuture<T> start(EventLoopGroup loop, Locator locator) {
    var _ = loop.schedule(() -> fail("not answering"), PATIENCE_MILLIS, MILLISECONDS);
    var _ =
        locator
            .locate(address)
            .thenAccept(
                found ->
                    found.ifPresentOrElse(
                        ip -> connect(loop, locator, ip),
                        () -> fail("unreachable: its name does not resolve")));
    return report;
  }

  /** Takes an IP address, since Netty would look a name up on the loop that all inquiries share. */
  private void connect(EventLoopGroup loop, Locator locator, InetAddress ip) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .handler(pipeline())
            .connect(ip, address.port());
    connecting.addListener(
        outcome -> {
          if (!outcome.isSuccess()) {
            locator.missed(address, ip);
            fail("unreachable");
          }
        });
    var _ = report.whenComplete((_, _) -> close(connecting.channel()));
  }

  private ChannelInitializer<Channel> pipeline() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          channel.pipeline().addLast(tls.dialPeer(channel.alloc()));
        }
        channel
            .pipeline()
            .addLast(
                new HttpClientCodec(),
                new HttpObjectAggregator(MAX_REPORT_BYTES),
                PageRequest.this);
      }
    };
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (tls == null) {
      send(context);
    }
  }

  /** The token goes only to a certificate that is this node's. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (tls != null && event instanceof SslHandshakeCompletionEvent handshake) {
      String objection =
          handshake.isSuccess()
              ? tls.objectionTo(context.channel(), new NodeId(node.getNumber()), address)
              : Tls.describe(handshake.cause());
      if (objection == null) {
        send(context);
      } else {
        fail("failing at TLS: " + objection);
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    if (response.status().equals(HttpResponseStatus.OK)) {
      report.complete(Json.MAPPER.readValue(ByteBufUtil.getBytes(response.content()), type));
    } else {
      fail("answering " + response.status());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("closing connections");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause instanceof IOException ? "closing connections" : "sending no valid report");
  }

  private void send(ChannelHandlerContext context) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
    request
        .headers()
        .set(HttpHeaderNames.HOST, NetUtil.toSocketAddressString(node.getHost(), node.getPort()));
    if (tls != null) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
    }
    var _ = context.writeAndFlush(request);
  }

  private static void close(Channel channel) {
    var _ = channel.close();
  }

  private void fail(String problem) {
    report.completeExceptionally(new IOException(problem));
  }
}
