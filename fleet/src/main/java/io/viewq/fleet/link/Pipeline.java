package io.viewq.fleet.link;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.viewq.fleet.FleetException;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One native connection to one node. Unlike the Java client it never retries, routes or holds back,
 * so it shows exactly what the node does with each request.
 */
public final class Pipeline {
  private final Channel channel;
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Long, CompletableFuture<Reply>> unanswered = new ConcurrentHashMap<>();

  Pipeline(Channel channel) {
    this.channel = channel;
    channel.pipeline().addLast(new Replies());
  }

  /** Requests that are encoded beforehand, so that sending them takes next to no time. */
  public final class Volley {
    private final ByteBuf frames = Unpooled.buffer();
    private final List<CompletableFuture<Reply>> replies = new ArrayList<>();

    public void add(Request.Builder request) {
      replies.add(encode(request, frames));
    }

    /** Returns when the kernel took the last byte. */
    public CompletableFuture<Instant> send() {
      CompletableFuture<Instant> sent = new CompletableFuture<>();
      channel.writeAndFlush(frames).addListener(_ -> sent.complete(Instant.now()));
      return sent;
    }

    public List<CompletableFuture<Reply>> replies() {
      return replies;
    }
  }

  /** The future completes on an I/O thread, and fails only if the connection is lost. */
  public CompletableFuture<Reply> send(Request.Builder request) {
    ByteBuf frame = channel.alloc().buffer();
    CompletableFuture<Reply> reply = encode(request, frame);
    var _ = channel.writeAndFlush(frame, channel.voidPromise());
    if (!channel.isActive()) {
      failAll();
    }
    return reply;
  }

  public Volley volley() {
    return new Volley();
  }

  /** Whether the node is taking requests as fast as they are sent. */
  public boolean hasRoom() {
    return channel.isWritable();
  }

  /** Runs a task on the connection's thread at intervals, until it is cancelled. */
  public Future<?> repeat(Duration interval, Runnable task) {
    return channel.eventLoop().scheduleWithFixedDelay(task, 0, interval.toMillis(), MILLISECONDS);
  }

  private CompletableFuture<Reply> encode(Request.Builder request, ByteBuf out) {
    long id = lastId.incrementAndGet();
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    unanswered.put(id, reply);
    byte[] bytes = request.setId(id).build().toByteArray();
    out.writeInt(bytes.length).writeBytes(bytes);
    return reply;
  }

  private void failAll() {
    FleetException lost = new FleetException("lost the connection to " + channel.remoteAddress());
    unanswered.values().forEach(reply -> reply.completeExceptionally(lost));
    unanswered.values().removeIf(CompletableFuture::isDone);
  }

  private final class Replies extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
        throws InvalidProtocolBufferException {
      Reply reply = Reply.parseFrom(ByteBufUtil.getBytes(frame));
      requireNonNull(unanswered.remove(reply.getId())).complete(reply);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failAll();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
