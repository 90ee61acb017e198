package io.viewq.lab.link;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.viewq.admin.ClusterException;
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
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * One native connection to one node. Unlike the Java client it never retries, routes or holds back,
 * so it shows exactly what the node does with each request.
 */
public final class Pipeline {
  /** The ids of poured requests count down from this time, and all others up from 1. */
  private static final long ORIGIN_NANOS = System.nanoTime();

  private final Channel channel;
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Long, CompletableFuture<Reply>> unanswered = new ConcurrentHashMap<>();
  private Drain drain = (_, _) -> {};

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

  /** Is told, on the connection's thread, of each reply to a request that was {@link #pour}ed. */
  public interface Drain {
    void answered(Reply reply, long sinceNanos);
  }

  /**
   * Sends requests and keeps nothing of them, so that one thread can outrun a node: the time from
   * which each waits travels as its id. Call it on the connection's thread.
   *
   * @param burst is given what takes each request, with that time
   */
  public void pour(Consumer<ObjLongConsumer<Request.Builder>> burst, Drain drain) {
    this.drain = drain;
    ByteBuf frames = channel.alloc().buffer();
    burst.accept((request, sinceNanos) -> append(request.setId(ORIGIN_NANOS - sinceNanos), frames));
    var _ = channel.writeAndFlush(frames, channel.voidPromise());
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
    append(request.setId(id), out);
    return reply;
  }

  private static void append(Request.Builder request, ByteBuf out) {
    byte[] bytes = request.build().toByteArray();
    out.writeInt(bytes.length).writeBytes(bytes);
  }

  private void failAll() {
    ClusterException lost =
        new ClusterException("lost the connection to " + channel.remoteAddress());
    unanswered.values().forEach(reply -> reply.completeExceptionally(lost));
    unanswered.values().removeIf(CompletableFuture::isDone);
  }

  private final class Replies extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
        throws InvalidProtocolBufferException {
      Reply reply = Reply.parseFrom(ByteBufUtil.getBytes(frame));
      if (reply.getId() < 0) {
        drain.answered(reply, ORIGIN_NANOS - reply.getId());
      } else {
        requireNonNull(unanswered.remove(reply.getId())).complete(reply);
      }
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
