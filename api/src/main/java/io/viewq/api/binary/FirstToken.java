package io.viewq.api.binary;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.viewq.cluster.security.Gate;
import io.viewq.protocol.wire.Request;

/**
 * Checks the signature of a new connection's token before the connection reaches a thread that
 * serves requests. A signature costs more than ten requests, and a stampede brings thousands.
 */
public final class FirstToken {
  /** Room for the longest token. */
  private static final int MAX_FRAME_BYTES = 8 << 10;

  private static final int LENGTH_AT = Integer.BYTES;
  private static final int FRAME_AT = LENGTH_AT + Integer.BYTES;

  private FirstToken() {}

  /**
   * Takes what has come so far, from the preamble on, and consumes none of it. It admits nobody,
   * but leaves the verifier knowing the token. Returns false if the first frame is not whole yet.
   */
  public static boolean check(ByteBuf input, Gate gate) {
    if (input.readableBytes() < FRAME_AT) {
      return false;
    }
    long length = input.getUnsignedInt(input.readerIndex() + LENGTH_AT);
    if (length > MAX_FRAME_BYTES) {
      return true;
    }
    if (input.readableBytes() < FRAME_AT + length) {
      return false;
    }
    try {
      Request first =
          Request.parseFrom(
              ByteBufUtil.getBytes(input, input.readerIndex() + FRAME_AT, (int) length));
      gate.expect(first.getAuthenticate().getToken());
    } catch (InvalidProtocolBufferException _) {
      // The connection refuses it, as it does any such frame.
    }
    return true;
  }
}
