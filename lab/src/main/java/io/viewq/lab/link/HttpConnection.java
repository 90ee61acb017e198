package io.viewq.lab.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ZERO;
import static java.util.Comparator.comparingInt;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A plain HTTP device's connections, by steps 3 to 5 of the manual's recipe: a request at a time,
 * sent to the next node too whenever the answer is missing, late or asks for a retry.
 */
final class HttpConnection {
  private static final int MAX_COPIES = 3;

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
      return new Request(HttpMethod.GET, path, null, new byte[0], ZERO, false);
    }

    static Request post(String path, String key, byte[] body) {
      return new Request(HttpMethod.POST, path, key, body, ZERO, false);
    }

    Request waiting(Duration wait) {
      return new Request(method, path, key, body, wait, takesTaskError);
    }

    /** Whether a late copy can only be replayed, and will be answered soon. */
    boolean letsLosersFinish() {
      return longestWait.isZero() && !path.endsWith("/sessions");
    }

    Request orTaskError() {
      return new Request(method, path, key, body, longestWait, true);
    }
  }

  private record Call(Request request, String authorization, CompletableFuture<byte[]> result) {}

  private enum Use {
    IDLE,
    COPY,
    /** It awaits an answer that nobody needs: to a ping, or to a copy that has lost. */
    SPARE
  }

  private final EventLoop loop;
  private final Deadlines deadlines;
  private final Runnable expiry = this::attempt;
  private final InetSocketAddress firstNode;
  // The next to be tried comes first.
  private final List<InetSocketAddress> nodes;
  private final @Nullable SslContext tls;
  private final RecipeTimes times = new RecipeTimes();
  // Only the head is in flight. Bounded by the devices that share the connection.
  private final Queue<Call> calls = new ArrayDeque<>();
  private final boolean keepsStandby;
  // All that are open, with the head's copies in the order of their sending. A new one is dialled
  // only if its node has no idle one, and each that is in use has a deadline.
  private final List<Line> lines = new ArrayList<>(2);
  private int tries;
  private long beganNanos;
  private @Nullable Future<?> nextAttempt;
  private volatile boolean hasStandby;
  private boolean isSeekingStandby;

  HttpConnection(
      EventLoop loop,
      Deadlines deadlines,
      List<InetSocketAddress> nodes,
      @Nullable SslContext tls,
      boolean keepsStandby) {
    this.tls = tls;
    this.loop = loop;
    this.deadlines = deadlines;
    this.firstNode = nodes.getFirst();
    this.nodes = new ArrayList<>(nodes);
    this.keepsStandby = keepsStandby;
  }

  boolean hasStandby() {
    return hasStandby;
  }

  /** Returns the body of a 200, or fails with that of a final refusal. */
  CompletableFuture<byte[]> call(Request request, String authorization) {
    Call call = new Call(request, authorization, new CompletableFuture<>());
    loop.execute(
        () -> {
          calls.add(call);
          if (calls.size() == 1) {
            begin();
          }
        });
    return call.result();
  }

  /** Turns to the next node, unless it has left the first by itself. */
  void leaveFirstNode() {
    loop.execute(
        () -> {
          if (nodes.getFirst().equals(firstNode)) {
            Collections.rotate(nodes, -1);
          }
          lines.stream().filter(it -> it.node.equals(firstNode)).toList().forEach(this::lost);
        });
  }

  private void begin() {
    tries = 0;
    beganNanos = System.nanoTime();
    putFirst(nodes.getFirst());
    attempt();
  }

  private void attempt() {
    if (loop.isShuttingDown()) {
      return;
    }
    List<Line> copies = copies();
    if (copies.size() == MAX_COPIES) {
      copies.get(1).close(); // The oldest stays, or a slow answer would never get here.
    }
    InetSocketAddress node = nodes.getFirst();
    Collections.rotate(nodes, -1);
    Line idle = idleAt(node);
    Line line = idle == null ? new Line(node) : idle;
    lines.remove(line);
    lines.add(line);
    line.use = Use.COPY;

    Call call = calls.element();
    Duration late = times.lateAfter(call.request(), tries / nodes.size());
    Duration dial = late.plus(times.dialAfter(tries++));
    deadlines.set(expiry, idleAt(nodes.getFirst()) == null ? dial : late);
    line.send(call.request(), call.authorization(), dial.plus(RecipeTimes.HANG_UP_AFTER));
  }

  private List<Line> copies() {
    return lines.stream().filter(line -> line.use == Use.COPY).toList();
  }

  private @Nullable Line idleAt(InetSocketAddress node) {
    for (Line line : lines) {
      if (line.use == Use.IDLE && line.node.equals(node)) {
        return line;
      }
    }
    return null;
  }

  /** Those with an idle connection follow it. */
  private void putFirst(InetSocketAddress first) {
    nodes.sort(comparingInt(node -> node.equals(first) ? 0 : idleAt(node) == null ? 2 : 1));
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
    if (response.decoderResult().isFailure() || status == 503 || status == 504) {
      lost(line);
      return;
    }
    boolean isCopy = line.use == Use.COPY;
    line.rest();
    if (!isCopy) {
      hasStandby = placesForStandby().isEmpty();
    } else if (status == 429 || status == 507) {
      if (tries % 4 == 0) {
        line.close();
      }
      retryAfter(Duration.ofSeconds(response.headers().getInt(HttpHeaderNames.RETRY_AFTER, 1)));
    } else {
      decide(line.node, status, ByteBufUtil.getBytes(response.content()));
    }
  }

  private void decide(InetSocketAddress node, int status, byte[] body) {
    Call call = calls.remove();
    Request request = call.request();
    callNextAttemptOff();
    for (Line loser : copies()) {
      if (keepsStandby && (status == 200 || status == 409) && request.letsLosersFinish()) {
        loser.use = Use.SPARE;
      } else {
        loser.close();
      }
    }
    times.noteAnswer(request, Duration.ofNanos(System.nanoTime() - beganNanos));
    putFirst(node);
    seekStandby(call.authorization());
    if (!calls.isEmpty()) {
      begin();
    }
    if (status == 200 || (request.takesTaskError() && (status == 404 || status == 409))) {
      call.result().complete(body);
    } else {
      call.result()
          .completeExceptionally(new ClusterException(status + " " + new String(body, UTF_8)));
    }
  }

  private void lost(Line line) {
    line.close();
    if (line.use == Use.COPY) {
      retryAfter(tries % nodes.size() == 0 ? times.pauseAfter(tries / nodes.size() - 1) : ZERO);
    }
  }

  private void retryAfter(Duration pause) {
    callNextAttemptOff();
    if (!loop.isShuttingDown()) {
      nextAttempt = loop.schedule(expiry, RecipeTimes.spread(pause).toMillis(), MILLISECONDS);
    }
  }

  private void callNextAttemptOff() {
    deadlines.clear(expiry);
    if (nextAttempt != null) {
      nextAttempt.cancel(/* mayInterruptIfRunning= */ false);
      nextAttempt = null;
    }
  }

  /** Returns none if two nodes have a connection, or the only one has two. */
  private List<InetSocketAddress> placesForStandby() {
    for (Line line : lines.subList(Math.min(1, lines.size()), lines.size())) {
      if (nodes.size() == 1 || !line.node.equals(lines.getFirst().node)) {
        return List.of();
      }
    }
    return lines.isEmpty() || nodes.size() == 1
        ? nodes
        : nodes.stream().filter(node -> !node.equals(lines.getFirst().node)).toList();
  }

  private void seekStandby(String authorization) {
    if (keepsStandby && !isSeekingStandby && !placesForStandby().isEmpty()) {
      isSeekingStandby = true;
      long delayMillis = times.standbyAfter(System.nanoTime()).toMillis();
      var _ = loop.schedule(() -> dialStandby(authorization), delayMillis, MILLISECONDS);
    }
  }

  private void dialStandby(String authorization) {
    isSeekingStandby = false;
    List<InetSocketAddress> places = placesForStandby();
    if (!places.isEmpty()) {
      times.noteStandbyDial(System.nanoTime());
      Line line = new Line(places.get(ThreadLocalRandom.current().nextInt(places.size())));
      lines.add(line);
      line.send(Request.get("/live"), authorization, RecipeTimes.HANG_UP_AFTER);
    }
  }

  /** One connection to one node. */
  private final class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
    final InetSocketAddress node;
    Use use = Use.SPARE;
    private final Runnable timeout = this::end;
    private @Nullable ChannelFuture connecting;
    private boolean isClosed;

    Line(InetSocketAddress node) {
      this.node = node;
    }

    void send(Request request, String authorization, Duration allowed) {
      deadlines.set(timeout, allowed);
      ChannelFuture opened = connecting == null ? connect(node, this) : connecting;
      connecting = opened;
      opened.addListener(
          outcome -> {
            if (outcome.isSuccess()) {
              write(opened.channel(), node, request, authorization);
            } else {
              end();
            }
          });
    }

    void rest() {
      deadlines.clear(timeout);
      use = Use.IDLE;
    }

    void close() {
      isClosed = true;
      deadlines.clear(timeout);
      lines.remove(this);
      hasStandby &= placesForStandby().isEmpty();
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
