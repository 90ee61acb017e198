package io.viewq.loop;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Sends a small write straight to its channel's socket, if no earlier one is waiting. It uses two
 * buffers of its thread, where Netty's pipeline would allocate three and pass through two queues.
 * Only what the kernel does not take is left to Netty. It is for the channel's loop.
 */
public final class SocketWriter {
  private static final int MOST_BYTES = 32 << 10;

  /** The second has room for TLS's headers, and for session tickets ahead of the first record. */
  private record Buffers(ByteBuffer plain, ByteBuffer encrypted) {
    Buffers() {
      this(ByteBuffer.allocateDirect(MOST_BYTES), ByteBuffer.allocateDirect(2 * MOST_BYTES));
    }
  }

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private final Channel channel;
  private final Socket socket;
  private final @Nullable SSLEngine tls;
  private final ChannelOutboundInvoker beneathTls;

  /** The channel's handshake must be over, and no handler but that of TLS may change its output. */
  public SocketWriter(Channel channel) {
    this.channel = channel;
    this.socket = (Socket) ((UnixChannel) channel).fd();
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    this.tls = handler == null ? null : handler.engine();
    this.beneathTls = handler == null ? channel : channel.pipeline().context(handler);
  }

  /**
   * Sends a copy of the bytes, as {@link Channel#writeAndFlush} would. The caller keeps the buffer.
   *
   * @return null, with nothing done, if the caller must write to the channel instead
   */
  public @Nullable ChannelFuture trySend(ByteBuf bytes) {
    if (bytes.readableBytes() > MOST_BYTES || !isClear()) {
      return null;
    }
    try {
      ByteBuffer out = encode(bytes);
      int sentBytes = socket.send(out, 0, out.limit());
      if (sentBytes == out.limit()) {
        return channel.newSucceededFuture();
      }
      ByteBuf rest = channel.alloc().directBuffer(out.position(sentBytes).remaining());
      return beneathTls.writeAndFlush(rest.writeBytes(out));
    } catch (IOException e) {
      var _ = beneathTls.close();
      return channel.newFailedFuture(e);
    }
  }

  /** The queue also counts what TLS has yet to encrypt, and is gone once the output is shut. */
  private boolean isClear() {
    ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
    return queue != null && queue.totalPendingWriteBytes() == 0 && socket.isOpen();
  }

  private ByteBuffer encode(ByteBuf bytes) throws SSLException {
    Buffers buffers = BUFFERS.get();
    ByteBuffer plain = buffers.plain.clear().limit(bytes.readableBytes());
    bytes.getBytes(bytes.readerIndex(), plain);
    plain.flip();
    if (tls == null) {
      return plain;
    }
    ByteBuffer encrypted = buffers.encrypted.clear();
    while (plain.hasRemaining()) {
      if (tls.wrap(plain, encrypted).bytesProduced() == 0) {
        throw new SSLException("TLS has been closed");
      }
    }
    return encrypted.flip();
  }
}
