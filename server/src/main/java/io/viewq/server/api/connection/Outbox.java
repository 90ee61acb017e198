package io.viewq.server.api.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import org.jspecify.annotations.Nullable;

/** One connection's replies, from their encoding until the kernel has taken them. */
final class Outbox {
  private final Channel channel;
  private final Runnable onProgress;
  private @Nullable ByteBuf batch;
  private long blockedBytes;

  /** Runs {@code onProgress} whenever a batch that had to wait for the client has gone out. */
  Outbox(Channel channel, Runnable onProgress) {
    this.channel = channel;
    this.onProgress = onProgress;
  }

  /** Returns the batch, with room for so many bytes. It has an array, which encodes fastest. */
  ByteBuf reserve(int bytes) {
    if (batch == null) {
      batch = channel.alloc().heapBuffer(bytes);
    }
    return batch.ensureWritable(bytes);
  }

  int batchBytes() {
    return batch == null ? 0 : batch.readableBytes();
  }

  /** Returns the size of the batches that wait for the client to read. */
  long blockedBytes() {
    return blockedBytes;
  }

  void send() {
    if (batch == null) {
      return;
    }
    ByteBuf bytes = batch;
    int size = bytes.readableBytes();
    batch = null;
    ChannelFuture sent = channel.writeAndFlush(bytes);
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

  void discard() {
    if (batch != null) {
      batch.release();
      batch = null;
    }
  }
}
