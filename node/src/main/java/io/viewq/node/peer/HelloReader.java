package io.viewq.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.viewq.cluster.security.Tls;
import io.viewq.loop.IoLoop;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads a new connection's hello and steps aside, or closes the connection. */
final class HelloReader extends ByteToMessageDecoder {
  private static final int TIMEOUT_MILLIS = 2_000;

  private final IoLoop loop;
  private final BiConsumer<Channel, Hello> greeted;
  private final Consumer<String> objected;
  private boolean isOver;

  /**
   * Makes the reader for one connection.
   *
   * @param greeted may refuse the hello by throwing {@link BadFrameException}
   * @param objected told what was wrong with the other end
   */
  HelloReader(IoLoop loop, BiConsumer<Channel, Hello> greeted, Consumer<String> objected) {
    this.loop = loop;
    this.greeted = greeted;
    this.objected = objected;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    loop.after(TIMEOUT_MILLIS, () -> giveUp(context));
    context.fireChannelActive();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (isOver) {
      in.skipBytes(in.readableBytes());
    } else if (in.readableBytes() >= Integer.BYTES) {
      Hello.checkPreamble(in.getInt(in.readerIndex()));
      if (Hello.isWhole(in)) {
        greeted.accept(context.channel(), Hello.decode(in));
        isOver = true;
        context.pipeline().remove(this);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    switch (cause) {
      case BadFrameException bad -> objected.accept(String.valueOf(bad.getMessage()));
      case Throwable _ when Tls.isFailure(cause) ->
          objected.accept("TLS failed: " + Tls.describe(cause));
      case IOException _, ChannelException _ -> {}
      default -> loop.fail(cause);
    }
    giveUp(context);
  }

  private void giveUp(ChannelHandlerContext context) {
    if (!isOver) {
      isOver = true;
      var _ = context.close();
    }
  }
}
