package io.viewq.lab.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.viewq.admin.ClusterException;
import io.viewq.protocol.Limits;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A plain HTTP device's connections, as in the manual's recipe: a request at a time, sent to the
 * next node too whenever the answer is missing, late or asks for a retry. A late copy stays open,
 * and the next node may have an idle standby. It is more patient than the recipe, so that a bench
 * at saturation measures no hedging.
 */
final class HttpConnection {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final long PAUSE_AFTER_ALL_NODES_MILLIS = 100;
  private static final long EARLIEST_STANDBY_MILLIS = 250;
  private static final long LATEST_STANDBY_MILLIS = 2_000;

  /**
   * A request.
   *
   * @param key its Idempotency-Key
   * @param longestWait for which a node may hold it
   * @param takesTaskError whether the body of a 404 or 409 is a result too
   */
  record Request(
      HttpMethod method,
      String path,
      @Nullable String key,
      byte[] body,
      Duration longestWait,
      boolean takesTaskError) {
    static Request get(String path) {
      return new Request(HttpMethod.GET, path, null, new byte[0], Duration.ZERO, false);
    }

    static Request post(String path, String key, byte[] body) {
      return new Request(HttpMethod.POST, path, key, body, Duration.ZERO, false);
    }

    Request waiting(Duration wait) {
      return new Request(method, path, key, body, wait, takesTaskError);
    }

    Request orTaskError() {
      return new Request(method, path, key, body, longestWait, true);
    }
  }

  private record Call(Request request, String authorization, CompletableFuture<byte[]> result) {}

  private final EventLoop loop;
  private final Deadlines deadlines;
  private final Runnable expiry = this::hedge;
  private final List<InetSocketAddress> nodes;
  private final @Nullable SslContext tls;
  // Only the head is in flight. Bounded by the devices that share the connection.
  private final Queue<Call> calls = new ArrayDeque<>();
  private final boolean keepsStandby;
  private int node;
  private int failures;
  private @Nullable Line current;
  // The call's first copy, once it is late.
  private @Nullable Line late;
  private @Nullable Future<?> nextAttempt;
  private boolean isInFlight;
  // Set once it has answered a ping.
  private volatile @Nullable Line standby;
  private boolean isSeekingStandby;
  private int lostStandbys;

  HttpConnection(
      EventLoop loop,
      Deadlines deadlines,
      List<InetSocketAddress> nodes,
      @Nullable SslContext tls,
      boolean keepsStandby) {
    this.tls = tls;
    this.loop = loop;
    this.deadlines = deadlines;
    this.nodes = nodes;
    this.keepsStandby = keepsStandby && nodes.size() > 1;
  }

  boolean hasStandby() {
    return standby != null;
  }

  /** Returns the body of a 200, or fails with that of a final refusal. */
  CompletableFuture<byte[]> call(Request request, String authorization) {
    Call call = new Call(request, authorization, new CompletableFuture<>());
    loop.execute(
        () -> {
          calls.add(call);
          if (calls.size() == 1) {
            attempt();
          }
        });
    return call.result();
  }

  /** Turns to the next node, unless it has left the first by itself. */
  void leaveFirstNode() {
    loop.execute(
        () -> {
          if (node == 0) {
            failOver();
          }
        });
  }

  private void attempt() {
    isInFlight = true;
    deadlines.set(expiry, PATIENCE.plus(calls.element().request().longestWait()));
    if (current == null) {
      current = new Line(node);
    }
    current.send(calls.element().request(), calls.element().authorization());
  }

  private ChannelFuture connect(InetSocketAddress remote, Line line) {
    return new Bootstrap()
        .group(loop)
        .channel(EpollSocketChannel.class)
        .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel opened) {
                if (tls != null) {
                  opened
                      .pipeline()
                      .addLast(
                          tls.newHandler(opened.alloc(), remote.getHostString(), remote.getPort()));
                }
                opened
                    .pipeline()
                    .addLast(
                        new HttpClientCodec(),
                        new HttpObjectAggregator(Limits.REQUEST_BYTES),
                        line);
              }
            })
        .connect(remote, sourceFor(remote));
  }

  /**
   * Linux searches long for a free port once one address has 14,000 connections to another, closed
   * ones included. So on loopback the devices come from many addresses, as real ones do.
   */
  private static @Nullable InetSocketAddress sourceFor(InetSocketAddress remote) {
    if (!(remote.getAddress() instanceof Inet4Address host && host.isLoopbackAddress())) {
      return null;
    }
    int last = ThreadLocalRandom.current().nextInt(1, 255);
    return new InetSocketAddress(InetAddress.ofLiteral("127.0.0." + last), 0);
  }

  private static void write(
      Channel to, InetSocketAddress remote, Request request, String authorization) {
    FullHttpRequest message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            request.method(),
            request.path(),
            Unpooled.wrappedBuffer(request.body()));
    message
        .headers()
        .set(HttpHeaderNames.HOST, NetUtil.toSocketAddressString(remote))
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
    if (!authorization.isEmpty()) {
      message.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
    }
    if (request.key() != null) {
      message.headers().set("Idempotency-Key", request.key());
    }
    var _ = to.writeAndFlush(message, to.voidPromise());
  }

  private void received(Line line, FullHttpResponse response) {
    int status = response.status().code();
    if (response.decoderResult().isFailure() || asksForRetry(status)) {
      lost(line);
      return;
    }
    if (line.isPinging) {
      line.isPinging = false;
      isSeekingStandby = false;
      standby = line;
      return;
    }
    Line other = line.equals(late) ? current : late;
    if (other != null) {
      other.close();
    }
    if (nextAttempt != null) {
      nextAttempt.cancel(/* mayInterruptIfRunning= */ false);
      nextAttempt = null;
    }
    late = null;
    current = line;
    node = line.node;
    endAttempt();
    failures = 0;
    Call call = calls.remove();
    seekStandby(call.authorization());
    if (!calls.isEmpty()) {
      attempt();
    }
    byte[] body = ByteBufUtil.getBytes(response.content());
    if (status == 200 || (call.request().takesTaskError() && (status == 404 || status == 409))) {
      call.result().complete(body);
    } else {
      call.result()
          .completeExceptionally(new ClusterException(status + " " + new String(body, UTF_8)));
    }
  }

  private static boolean asksForRetry(int status) {
    return status == 429 || status == 503 || status == 504 || status == 507;
  }

  private void seekStandby(String authorization) {
    if (keepsStandby && standby == null && !isSeekingStandby) {
      isSeekingStandby = true;
      long delayMillis =
          ThreadLocalRandom.current().nextLong(EARLIEST_STANDBY_MILLIS, LATEST_STANDBY_MILLIS);
      var _ = loop.schedule(() -> dialStandby(authorization), delayMillis, MILLISECONDS);
    }
  }

  private void dialStandby(String authorization) {
    Line line = new Line((node + 1 + lostStandbys % (nodes.size() - 1)) % nodes.size());
    line.isPinging = true;
    line.send(Request.get("/live"), authorization);
  }

  private void lost(Line line) {
    line.close();
    if (line.equals(current)) {
      failOver();
    } else if (line.equals(late)) {
      late = null;
    } else {
      standby = null;
      isSeekingStandby = false;
      lostStandbys++;
    }
  }

  private void hedge() {
    if (late == null) {
      late = current;
      current = null;
    }
    failOver();
  }

  private void failOver() {
    if (current != null) {
      current.close();
    }
    current = standby;
    standby = null;
    node = current == null ? (node + 1) % nodes.size() : current.node;
    if (endAttempt() && !loop.isShuttingDown()) {
      long pauseMillis = ++failures % nodes.size() == 0 ? PAUSE_AFTER_ALL_NODES_MILLIS : 0;
      nextAttempt = loop.schedule(this::attempt, pauseMillis, MILLISECONDS);
    }
  }

  /** Returns whether a request was in flight. */
  private boolean endAttempt() {
    boolean wasInFlight = isInFlight;
    isInFlight = false;
    deadlines.clear(expiry);
    return wasInFlight;
  }

  /** One connection to one node. */
  private final class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
    final int node;
    boolean isPinging;
    private @Nullable ChannelFuture connecting;
    private boolean isClosed;

    Line(int node) {
      this.node = node;
    }

    void send(Request request, String authorization) {
      InetSocketAddress remote = nodes.get(node);
      ChannelFuture opened = connecting == null ? connect(remote, this) : connecting;
      connecting = opened;
      opened.addListener(
          outcome -> {
            if (outcome.isSuccess()) {
              write(opened.channel(), remote, request, authorization);
            } else {
              end();
            }
          });
    }

    void close() {
      isClosed = true;
      if (connecting != null && connecting.channel().isOpen()) {
        var _ = connecting.channel().close();
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (!isClosed) {
        received(this, response);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      end();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      end();
    }

    private void end() {
      if (!isClosed) {
        lost(this);
      }
    }
  }
}
