package io.viewq.api.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Follows the lengths of a connection's TLS records, in front of their decryption. That shows
 * nothing of a record until it is whole, so a request could stall there unseen, and hold its
 * buffer.
 */
final class TlsRecords extends ChannelInboundHandlerAdapter {
  /** A type, a version, and two bytes of length. */
  private static final int HEADER_BYTES = 5;

  private int headerBytes;
  private int length;
  private int missingBytes;

  /** Returns the size of the record that has begun to arrive, as far as known, or 0 if none has. */
  int unfinishedBytes() {
    return headerBytes < HEADER_BYTES ? headerBytes : HEADER_BYTES + length;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    int at = bytes.readerIndex();
    while (at < bytes.writerIndex()) {
      if (headerBytes < HEADER_BYTES) {
        length = (length << Byte.SIZE | bytes.getUnsignedByte(at++)) & 0xffff;
        missingBytes = length;
        headerBytes++;
      } else {
        int arrived = Math.min(missingBytes, bytes.writerIndex() - at);
        at += arrived;
        missingBytes -= arrived;
      }
      if (headerBytes == HEADER_BYTES && missingBytes == 0) {
        headerBytes = 0;
      }
    }
    context.fireChannelRead(message);
  }
}
