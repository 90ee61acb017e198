package io.viewq.client.io;

import io.viewq.protocol.Framing;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Checks a node's preamble and cuts what follows into frames. */
final class FrameReader {
  // Above a page of 1,000 tasks with the largest payloads. Memory is taken only as bytes arrive.
  private static final int MAX_FRAME_BYTES = 512 << 20;
  private static final byte[] NOTHING = new byte[0];

  private boolean greeted;
  // The start of a frame whose end has not arrived.
  private byte[] partial = NOTHING;
  private int partialBytes;
  private boolean isStopped;

  /** Delivers no more frames, not even those that have arrived. */
  void stop() {
    isStopped = true;
  }

  void accept(byte[] input, int count, Connection.Listener listener) throws IOException {
    byte[] bytes = input;
    int end = count;
    if (partialBytes > 0) {
      end += partialBytes;
      if (end > partial.length) {
        partial = Arrays.copyOf(partial, Math.max(end, partial.length + partial.length / 2));
      }
      System.arraycopy(input, 0, partial, partialBytes, count);
      bytes = partial;
    }
    int consumed = deliverFrames(bytes, end, listener);
    if (consumed > 0 || partialBytes == 0) {
      partial = consumed == end ? NOTHING : Arrays.copyOfRange(bytes, consumed, end);
    }
    partialBytes = end - consumed;
  }

  /** Takes word that bytes have arrived which cannot be decrypted yet. */
  void noteHiddenBytes(Connection.Listener listener) {
    if (greeted && !isStopped && partialBytes >= Integer.BYTES) {
      listener.onPartOfFrame(ByteBuffer.wrap(partial).getInt(0));
    }
  }

  private int deliverFrames(byte[] bytes, int end, Connection.Listener listener)
      throws IOException {
    ByteBuffer view = ByteBuffer.wrap(bytes);
    int at = 0;
    if (!greeted && end >= Integer.BYTES) {
      checkPreamble(view.getInt(0));
      greeted = true;
      at = Integer.BYTES;
    }
    while (!isStopped && end - at >= Integer.BYTES) {
      int length = view.getInt(at);
      if (length < 0 || length > MAX_FRAME_BYTES) {
        throw new ProtocolException("sent a frame of " + Integer.toUnsignedLong(length) + " bytes");
      }
      if (end - at - Integer.BYTES < length) {
        listener.onPartOfFrame(length);
        break;
      }
      listener.onFrame(bytes, at + Integer.BYTES, length);
      at += Integer.BYTES + length;
    }
    return at;
  }

  private static void checkPreamble(int preamble) throws ProtocolException {
    if (preamble >>> Byte.SIZE != Framing.PREAMBLE >>> Byte.SIZE) {
      throw new ProtocolException("not a viewq node's HTTP port");
    }
    if (preamble != Framing.PREAMBLE) {
      throw new ProtocolException(
          "speaks protocol version " + (preamble & 0xFF) + ", not " + Framing.VERSION);
    }
  }
}
