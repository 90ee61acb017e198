package io.viewq.api.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.viewq.loop.SocketWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One connection's replies, from their encoding until the kernel has taken them. */
final class ReplyBuffer {
  /** What a batch that waits takes beside its bytes, roughly. A batch may be one small reply. */
  private static final int BATCH_OVERHEAD_BYTES = 512;

  /** A client takes a reply of this size for a transfer, and sends no copy while it moves. */
  private static final int LARGE_BYTES = 32 << 10;

  private static final int FIRST_RECORD_BYTES = 512;

  /** Up to this size, a new array costs less than one from a pool. */
  private static final int SMALL_BYTES = 1 << 10;

  private final Channel channel;
  private final SocketWriter writer;
  private final Runnable onProgress;
  private @Nullable ByteBuf batch;
  private long blockedBytes;

  /** Runs {@code onProgress} whenever a batch that had to wait for the client has gone out. */
  ReplyBuffer(Channel channel, Runnable onProgress) {
    this.channel = channel;
    this.writer = new SocketWriter(channel);
    this.onProgress = onProgress;
  }

  /** Returns the batch, with room for so many bytes. It has an array, which encodes fastest. */
  ByteBuf reserve(int bytes) {
    if (batch == null) {
      batch =
          bytes <= SMALL_BYTES
              ? new UnpooledHeapByteBuf(ByteBufAllocator.DEFAULT, bytes, Integer.MAX_VALUE)
              : channel.alloc().heapBuffer(bytes);
    }
    return batch.ensureWritable(bytes);
  }

  int batchBytes() {
    return batch == null ? 0 : batch.readableBytes();
  }

  /** Returns the memory of the batches that wait for the client to read. */
  long blockedBytes() {
    return blockedBytes;
  }

  /**
   * Whether the client has made room for new data lately. Only the kernel knows: a batch may have
   * megabytes, and the kernel asks for more of it only once it has sent a third of what it holds.
   */
  boolean hasMovedWithin(Duration time) {
    try {
      EpollTcpInfo tcp = ((EpollSocketChannel) channel).tcpInfo();
      // What is sent again and again to a client that has vanished counts as sent data too.
      return tcp.lastDataSent() < time.toMillis() && tcp.lastAckRecv() < time.toMillis();
    } catch (ChannelException _) {
      return false; // It has been closed.
    }
  }

  void send() {
    if (batch == null) {
      return;
    }
    ByteBuf bytes = batch;
    int size = bytes.readableBytes() + BATCH_OVERHEAD_BYTES;
    batch = null;
    if (size > LARGE_BYTES && channel.pipeline().get(TlsRecords.class) != null) {
      // A full record can take seconds on a slow link, and hides the reply's length until then.
      var _ = channel.writeAndFlush(bytes.readRetainedSlice(FIRST_RECORD_BYTES));
    }
    ChannelFuture sent = write(bytes);
    if (!sent.isDone()) {
      blockedBytes += size;
      var _ =
          sent.addListener(
              _ -> {
                blockedBytes -= size;
                onProgress.run();
              });
    }
  }

  private ChannelFuture write(ByteBuf bytes) {
    ChannelFuture sent = writer.trySend(bytes);
    if (sent == null) {
      return channel.writeAndFlush(bytes);
    }
    bytes.release();
    return sent;
  }

  void discard() {
    if (batch != null) {
      batch.release();
      batch = null;
    }
  }
}
