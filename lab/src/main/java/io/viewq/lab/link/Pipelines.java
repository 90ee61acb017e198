package io.viewq.lab.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewq.admin.ClusterException;
import io.viewq.admin.connect.Credentials;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Authenticate;
import io.viewq.protocol.wire.Request;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens {@link Pipeline}s, and owns their threads and connections. */
public final class Pipelines implements AutoCloseable {
  private static final int PREAMBLE = 0x56575101;
  private static final int WRITES_PER_FLUSH = 256;

  private final EventLoopGroup loops;
  private final Credentials credentials;
  private final @Nullable SslContext tls;

  public Pipelines(Credentials credentials, int threads) {
    this.credentials = credentials;
    tls = DeviceTls.trusting(credentials);
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("fleet-pipeline", true), NioIoHandler.newFactory());
  }

  public Pipeline open(Address node) throws IOException, InterruptedException {
    ChannelFuture connected =
        new Bootstrap()
            .group(loops)
            .channel(NioSocketChannel.class)
            .handler(framing(node))
            .connect(node.host(), node.nativePort())
            .await();
    if (!connected.isSuccess()) {
      throw new ClusterException("could not connect to " + node, connected.cause());
    }
    Pipeline pipeline = new Pipeline(connected.channel());
    var _ = connected.channel().writeAndFlush(Unpooled.copyInt(PREAMBLE));
    if (tls != null) {
      Authenticate.Builder token = Authenticate.newBuilder().setToken(credentials.source().token());
      var _ = pipeline.send(Request.newBuilder().setAuthenticate(token));
    }
    return pipeline;
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    ReferenceCountUtil.release(tls);
  }

  private ChannelInitializer<Channel> framing(Address node) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel opened) {
        if (tls != null) {
          opened.pipeline().addLast(tls.newHandler(opened.alloc(), node.host(), node.nativePort()));
        }
        opened
            .pipeline()
            .addLast(
                new FlushConsolidationHandler(WRITES_PER_FLUSH, true),
                new SkipPreamble(),
                new LengthFieldBasedFrameDecoder(
                    Limits.REQUEST_BYTES, 0, Integer.BYTES, 0, Integer.BYTES));
      }
    };
  }

  private static final class SkipPreamble extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (in.readableBytes() >= Integer.BYTES) {
        in.skipBytes(Integer.BYTES);
        context.pipeline().remove(this);
      }
    }
  }
}
